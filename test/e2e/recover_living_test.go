package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// Checking a large shard's leaves takes minutes. Here the backup comes through a pipe, which holds the command there.
func TestAShardThatComesBackWhileItsLeavesAreCheckedIsLeftAlone(t *testing.T) {
	n := startPatient(t, "--leaves", "5000")
	n.spend(exitDone, "before", "bob")
	backup, err := os.ReadFile(n.backUp("backup"))
	n.must(err)
	testnet.Kill(n.Replicas(0)...)

	n.must(syscall.Mkfifo(n.Path("pipe"), 0o600))
	command := n.Go("recover", "--dir", n.Folder(), "--shard", "0", "--backup", n.Path("pipe"), "--timeout", n.Patience.String())
	var pipe *os.File
	n.Await("the command to read the backup", func() bool {
		pipe, err = os.OpenFile(n.Path("pipe"), os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	for _, replica := range n.Replicas(0) {
		replica.Start()
	}
	n.AwaitReady(n.Replicas(0)...)
	n.spend(exitDone, "meanwhile", "bob") // which only these replicas' disks hold
	_, err = pipe.Write(backup)
	n.must(err)
	n.must(pipe.Close())

	if out := command.Wait(); out.Code != exitError || !strings.Contains(out.Stderr, "not lost") {
		t.Fatalf("it exited with %d: %s", out.Code, out.Stderr)
	}
	n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 1)
	n.spend(exitConflict, "meanwhile", "carol").is("payload", hash("bob"))
}
