package sequencer

import (
	"archive/zip"
	"io/fs"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

// offerUnmarkedLock leaves the sequencer dead, with round 2 certified, and rounds 3 and
// 4 prepared but neither recorded nor locked. Certifier 6 has kept back its answer to each peer's
// start, and now gives it. The lock in it is round 4's certificate as a Prepare
// carries it: without round 3, which nobody alive can then supply.
func (n *net) offerUnmarkedLock() {
	liar := n.certifier(6)
	liar.Crash()
	nonces := map[int]uint64{}
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*certifier.Inquiry); ok {
			asker, _ := n.Roster.Node(p.From.Name)
			nonces[asker.Index] = m.Nonce
		}
		if _, ok := p.Message.(*certifier.Knowledge); ok && p.From == liar {
			p.Drop = true
		}
	}
	liar.Restart()
	for seat := range 6 {
		n.certifier(seat).Restart()
	}
	n.wantRounds(2, 3*time.Second)
	n.Run(100 * ms)
	silenced := n.hook
	n.hook = func(p *simloop.Packet) {
		silenced(p)
		drop[Write](p)
		drop[ballot.Commit](p)
	}
	var seen *ballot.Prepare
	for seen == nil || seen.Proposal.Base.Block.Header.Round < 4 {
		seen = untilSent[ballot.Prepare](n)
	}
	n.leader.Kill()
	n.hook = nil
	for seat := range 6 {
		liar.Env.Send(n.certifier(seat).Name, &certifier.Knowledge{Nonce: nonces[seat], Open: &seen.Open, Lock: &seen.Proposal.Base})
	}
	n.Run(100 * ms)
}

func TestALiarCannotLockItsPeersOnAnUnmarkedRound(t *testing.T) {
	n := newNet(t, 60, 1, Config{})
	n.offerUnmarkedLock()
	n.elect()
	n.wantRounds(3, 3*time.Second)
	n.wantAllIn(2 * time.Second)
}

// The archive holds the certifiers' ballot files and shard 0's log as release 2
// left them after offerUnmarkedLock, with no spends. It had then certified
// nothing for 40 s, in two more terms and with every node restarted.
func TestStrandedLocksAreReleasedOnlyOnTheOperatorsWord(t *testing.T) {
	archive, err := zip.OpenReader("testdata/stranded-v2.zip")
	must(t, err)
	defer archive.Close()
	n := newCommittee(t, 60, 1, Config{})
	for _, c := range n.Roster.Certifiers() {
		node := n.Node(c.Name)
		node.Crash()
		node.Disk = disk.NewMem()
		data, err := fs.ReadFile(archive, c.Name+"/ballot")
		must(t, err)
		must(t, disk.Replace(node.Disk, "ballot", func(f disk.File) error {
			_, err := f.WriteAt(data, 0)
			return err
		}))
	}
	names, err := fs.Glob(archive, "log/*")
	must(t, err)
	for _, name := range names {
		data, err := fs.ReadFile(archive, name)
		must(t, err)
		r, err := parseLogged(data)
		must(t, err)
		n.logged = append(n.logged, data)
		if r.Certified != nil {
			n.announced(r.Certified[0]) // so a rival of it would fail the test
		}
	}
	if n.round() != 2 {
		t.Fatalf("the archive ends at round %d", n.round())
	}

	for _, c := range n.Roster.Certifiers() {
		n.Node(c.Name).Restart()
	}
	n.turns = 3
	n.elect()
	n.Run(20 * time.Second)
	if n.round() != 2 {
		t.Fatalf("round %d was certified, though nobody allowed a lock to be released", n.round())
	}

	for _, c := range n.Roster.Certifiers() {
		must(t, certifier.AllowRelease(n.Node(c.Name).Disk))
		n.Node(c.Name).Restart()
	}
	n.elect()
	n.wantRounds(3, 3*time.Second)
	n.wantAllIn(2 * time.Second)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
