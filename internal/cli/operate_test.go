package cli

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestSplitMoveAndAddAGateway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--leaves 2000")
		bound := u.spend(0, 1, 2, "")
		root := u.run(0, "status NET")["root"]
		u.check(os.CopyFS(u.path("backup"), os.DirFS(u.path("net/operator"))))

		// A node that misses a roster gets it from its peers.
		u.signal("certifier-6", syscall.SIGKILL)
		u.want(u.run(0, "split --dir net --shard 0"), "shard", 1, "first", 128, "last", 255)
		u.start("node net/certifier-6")
		u.eventually("the roster to spread", func() bool { return u.run(0, "roster show --dir net/certifier-6")["version"] == 2.0 })

		// So does an operator's folder that was restored from a backup.
		u.check(os.RemoveAll(u.path("net/operator")))
		u.check(os.Rename(u.path("backup"), u.path("net/operator")))
		u.want(u.run(0, "split --dir net --shard 0 --at 128"), "shard", 1)

		u.run(0, "move --dir net --node aggregator-0-0")
		up.await("aggregator-0-0 was moved")
		url := u.run(0, "gateway add --dir net")["url"].(string)
		u.want(u.run(0, "status NET"), "root", root)
		u.want(u.spend(0, 1, 2, "--gateway "+url), "round", bound["round"])

		u.signal("aggregator-0-1", syscall.SIGKILL)
		up.await("aggregator-0-1 died")
		u.run(1, "move --dir net --node aggregator-0-2")
		u.want(u.run(0, "bench NET --rate 50 --duration 1s"), "wrong", 0, "unknown", 0, "refused", 0)
	})
}

// signers lists the seats whose votes a proof file has.
func (u *user) signers(name string) (seats []uint8) {
	file, err := proof.LoadFile(u.path(name))
	u.check(err)
	checkpoint, err := proof.ParseCheckpoint(file.Checkpoint)
	u.check(err)
	for _, vote := range checkpoint.Votes {
		seats = append(seats, vote.Signer)
	}
	return seats
}

// keepVotes copies a proof file, with only these seats' votes.
func (u *user) keepVotes(from, to string, seats ...uint8) {
	file, err := proof.LoadFile(u.path(from))
	u.check(err)
	checkpoint, err := proof.ParseCheckpoint(file.Checkpoint)
	u.check(err)
	checkpoint.Votes = slices.DeleteFunc(checkpoint.Votes, func(v proof.Vote) bool { return !slices.Contains(seats, v.Signer) })
	file.Checkpoint = checkpoint.Append(nil)
	u.check(os.WriteFile(u.path(to), file.Encode(), 0o600))
}

func TestCertifierIsReplacedOnlyWithFiveApprovals(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.spend(0, 1, 2, "--out old-proof")
		u.eventually("a refreshed proof with seven votes", func() bool {
			u.run(0, "refresh NET old-proof --out kept-proof")
			return len(u.signers("kept-proof")) == proof.CommitteeSize
		})
		u.check(os.Link(u.path("net/network.json"), u.path("old.json")))
		key := u.run(0, "keygen --out newcomer")["public_key"]
		approve := func(seats ...int) {
			for _, seat := range seats {
				u.run(0, "certifier approve --seat 3 --public-key %s net/certifier-%d", key, seat)
			}
		}
		approve(0, 1, 2, 4)
		replace := u.start("certifier replace --dir net --seat 3 --public-key %s", key).await("five of the other")
		for source := range 3 {
			u.spend(0, 10+source, 2, "")
		}
		u.want(u.run(0, "status NET"), "epoch", 0)
		if code := replace.interrupt(); code != exitError {
			t.Fatalf("an interrupted replacement exited with %d", code)
		}
		u.run(1, "certifier replace --dir net --seat 4")

		approve(5)
		u.want(u.run(0, "certifier replace --dir net --seat 3 --public-key %s", key), "epoch", 1, "seated", false)
		// Nobody has yet shown that they can sign with the key.
		u.want(u.run(0, "status NET"), "epoch", 0, "paused", false)
		u.check(os.Rename(u.path("newcomer"), u.path("net/certifier-3/node.key")))
		u.awaitReady("certifier-3")
		u.want(u.run(0, "certifier replace --dir net --seat 3 --public-key %s", key), "epoch", 1, "seated", true)

		// With two others down, no round is certified without the newcomer.
		u.signal("certifier-0", syscall.SIGKILL)
		u.signal("certifier-1", syscall.SIGKILL)
		u.spend(0, 3, 4, "--out new-proof")
		u.run(0, "verify NET kept-proof")
		u.run(0, "verify NET new-proof")
		if signers := u.signers("new-proof"); !slices.Equal(signers, []uint8{2, 3, 4, 5, 6}) {
			t.Errorf("with two seats down, a spend's proof has the votes of seats %v", signers)
		}
		// Five votes outlast a replacement only if all five still sit.
		u.keepVotes("kept-proof", "five-votes", 0, 1, 2, 4, 5)
		u.run(0, "verify NET five-votes")
		u.keepVotes("kept-proof", "five-votes", 0, 1, 2, 3, 4)
		u.want(u.run(int(exitNeedsRefresh), "verify NET five-votes"), "outcome", "needs_refresh")
		u.run(0, "refresh NET five-votes --out five-votes")
		u.run(0, "verify NET five-votes")
		if signers := u.signers("old-proof"); len(signers) == proof.Quorum && slices.Contains(signers, 3) { // two seats were late
			u.want(u.run(int(exitNeedsRefresh), "verify NET old-proof"), "outcome", "needs_refresh")
			u.run(0, "refresh NET old-proof --out old-proof")
		}
		u.run(0, "verify NET old-proof")

		// The public file lists the handover, and a copy from before it still works.
		for file, want := range map[string]int{"net/network.json": 1, "old.json": 0} {
			network, err := proof.LoadNetwork(u.path(file))
			u.check(err)
			if len(network.Handovers) != want {
				t.Errorf("%s lists %d handovers, want %d", file, len(network.Handovers), want)
			}
		}
		u.run(0, "verify --network old.json new-proof")
		u.spend(0, 5, 6, "--network old.json")
	})
}

func TestRenewalKeepsACertificatesNames(t *testing.T) {
	u := newUser(t)
	u.check(os.WriteFile(u.path("hosts"), []byte("\ufeff# machines\r127.0.0.2 name=a.test name=b.test\r"), 0o644))
	u.run(exitUsage, "init --dir net --hosts hosts") // which must choose an archive, or none
	u.run(0, "init --dir net --hosts hosts --archive none")
	const renew = "gateway renew --dir net --node gateway-0"
	u.run(0, renew+" --name c.test")
	u.want(u.run(0, renew), "names", "[127.0.0.2 a.test b.test c.test]")
	u.check(os.RemoveAll(u.path("net/127.0.0.2")))
	u.want(u.run(0, renew), "names", "[127.0.0.2 a.test]")
}

func TestOutNeverReplacesTheNetworkFile(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net")
	u.want(u.run(1, "consistency NET --from 0 --to 0 --out net/network.json"),
		"error", "net/network.json is a network file, which --out would destroy: choose another file")
}

func TestAChangeWaitsForRunningNodesToBeReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		for _, name := range []string{"certifier-0", "certifier-1", "certifier-2"} {
			u.halt(name, syscall.SIGTERM)
		}
		u.eventually("the pause to show", func() bool {
			return u.node("aggregator-0-1")["ready"] == false && u.node("aggregator-0-2")["ready"] == false
		})
		move := u.start("move --dir net --node aggregator-0-0")
		u.eventually("it to wait", func() bool { return move.Done() || strings.Contains(move.Stderr.String(), "nodes to be ready") })
		u.start("node net/certifier-0")
		if code := move.wait(); code != 0 {
			t.Fatalf("it exited with %d", code)
		}
	})
}
