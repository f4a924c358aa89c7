package rollback

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

var (
	fiveSeats = certifiers(0, 1, 2, 3, 4)
	deadSite  = []string{"certifier-5", "certifier-6", "aggregator-0-2", "gateway-0"}
)

// quorumWorld has an archive, five seats that approve a quorum start, and no nodes yet.
func quorumWorld(t *testing.T) *world {
	w := newWorld(t)
	w.approving = fiveSeats
	w.useArchive()
	return w
}

// wantStillHeld is wantHeld for a seat and a replica, once the stragglers' time is over.
func (w *world) wantStillHeld(words string) {
	w.t.Helper()
	w.Run(stragglersGet)
	w.wantHeld("certifier-0", words)
	w.wantHeld(replica, words)
}

// The archive has only a round's header, so a certifier takes that as a floor, and keeps its own round.
func (w *world) wantVotesFromTheArchivesRound() {
	w.t.Helper()
	w.wantRunning("certifier-0", 6)
	if w.askVote("certifier-0", w.chain.Rounds[8].Block) || !w.askVote("certifier-0", w.chain.Rounds[9].Block) {
		w.t.Fatal("the certifier does not go on from the archive's round")
	}
}

func TestAQuorumGoesOnFromTheArchivesRound(t *testing.T) {
	w := quorumWorld(t)
	w.addAll(proven, 6, deadSite...)
	w.wantHeld("certifier-0", "only to give them 10s")
	if held := w.gate("certifier-0").Held(); strings.Contains(held, lastResort) {
		t.Fatalf("it is about to start by itself, and says %q", held)
	}
	w.wantVotesFromTheArchivesRound()
	w.wantRunning(replica, 9)
}

func TestAQuorumStartSaysWhatItLacks(t *testing.T) {
	w := quorumWorld(t)
	w.approving = fiveSeats[:4]
	w.addAll(proven, 9, "gateway-0")
	w.wantStillHeld("approve it and have intact data, and has 4")
	w.approving = fiveSeats // while they wait
	w.Run(stragglersGet)
	w.wantRunning("certifier-0", 9)

	for _, s := range []standing{copied, restored, unproven} {
		w = quorumWorld(t)
		w.addAll(proven, 9, append(certifiers(4), deadSite...)...)
		w.add(s, w.latest(9), "certifier-4")
		w.wantStillHeld("and has 4")
		w.wantHeld("certifier-4", "and has 4")
	}

	w = quorumWorld(t)
	w.Roster.Archive = ""
	w.addAll(proven, 9, deadSite...)
	w.wantStillHeld("an archive, and the network has none")

	w = newWorld(t) // whose seats have voted for a first round, which only a silent node may have
	w.seat("vouch") // the first committee, or their approvals would not count
	w.approving, w.archive, w.Roster.Archive = fiveSeats, new(buckettest.Memory), "memory"
	_, err := archive.Claim(t.Context(), w.archive, w.Network.ID)
	w.check(err)
	w.addAll(proven, 0, deadSite...)
	w.wantStillHeld("did not answer yet")
}

func TestASeatThatHasNotApprovedWaitsForEveryNode(t *testing.T) {
	w := quorumWorld(t)
	w.addAll(proven, 9, "gateway-0")
	w.Run(stragglersGet)
	w.wantRunning("certifier-0", 9)
	w.wantHeld("certifier-6", "gateway-0 did not answer yet")
}

func TestNoWordOnTheReplicasFreesAQuorumFromTheArchive(t *testing.T) {
	w := quorumWorld(t)
	w.archive.SetDown(true)
	w.addAll(proven, 6, "gateway-0")
	w.wantStillHeld("the replicas to read the archive")
	for _, name := range shardZero {
		w.resume(name, "gateway-0", theArchive)
		w.wantRunning(name, 6)
	}
	w.wantHeld("certifier-0", "the replicas to read the archive")
	w.archive.SetDown(false)
	w.wantVotesFromTheArchivesRound()
}

func TestAQuorumStartPassesATraceInTheArchiveOnlyIfItIsLocked(t *testing.T) {
	for _, lockers := range [][]string{fiveSeats[:2], fiveSeats[:3]} {
		w := quorumWorld(t)
		w.check(w.archive.Create(t.Context(), archive.Run{Link: archive.Link{First: 10, Last: 10}}.SpendsName(), []byte("spends")))
		w.addAll(proven, 9, slices.Concat(lockers, deadSite)...)
		w.locked = 10
		w.add(proven, w.latest(9), lockers...)
		if len(lockers) < someHonest {
			w.wantStillHeld("find no later round there")
			continue
		}
		w.Run(stragglersGet)
		w.wantRunning("certifier-0", 9)
		w.wantRunning(replica, 9)
	}
}

func TestOnlyACertifierMustProveALaterRoundToHoldAQuorumStart(t *testing.T) {
	for _, claimant := range []string{"certifier-6", "aggregator-0-2", "gateway-0"} {
		w := quorumWorld(t)
		forged := w.latest(9)
		forged.Round.Header.Round = 20
		w.addAll(proven, 9, deadSite...)
		w.addLiars(forged, claimant)
		if w.Run(stragglersGet); claimant == "certifier-6" {
			w.wantRunning(replica, 9)
		} else {
			w.wantHeld(replica, "round: "+claimant+" showed a later round")
		}
	}
}

// eachQuorumSeed is eachSeed for a network with an archive, all of whose seats approve a quorum start.
func eachQuorumSeed(t *testing.T, story func(n *network, holder string)) {
	eachSeedOf(t, max(*seeds/2, 1), func(string) bool { return true }, func(n *network, holder string) {
		n.quorumStart = true
		story(n, holder)
	})
}

func TestAQuorumOfIntactDisksResumesUnattended(t *testing.T) {
	eachQuorumSeed(t, func(n *network, _ string) {
		n.Run(n.upTo(time.Second))
		absent := []string{"gateway-0", roster.AggregatorName(0, n.Rand().IntN(3)), roster.AggregatorName(1, n.Rand().IntN(3))}
		absent = append(absent, certifiers(n.Rand().Perm(roster.Seats)[:2]...)...)
		for _, node := range n.nodes {
			if node.Crash(); !slices.Contains(absent, node.Name) {
				n.After(n.upTo(2*time.Second), node.Restart)
			}
		}
		if n.wantRounds(5); n.forked {
			n.t.Fatal("a round was certified twice")
		}
	})
}

// The power may go before the last round is archived. No disk then has that one, whatever the setting.
func TestAQuorumOfSnapshotsCertifiesNoArchivedRoundTwice(t *testing.T) {
	eachQuorumSeed(t, func(n *network, _ string) {
		late := n.upTo(20 * time.Second)
		n.goBack(theArchive, late)
		last := n.newest
		if n.Run(late + 20*time.Second); n.forked && slices.Min(n.rivals) < last || n.Err() != nil {
			n.t.Fatalf("of %d rounds, these were certified twice: %v (%v)", last, n.rivals, n.Err())
		}
	})
}

// This is the one case that the setting opens.
func TestALateHolderStopsAQuorumOfSnapshotsThatHasGoneOn(t *testing.T) {
	eachQuorumSeed(t, func(n *network, holder string) {
		if holder == theArchive {
			holder = "aggregator-0-0"
		}
		late := stragglersGet + 15*time.Second + n.upTo(15*time.Second)
		n.archive.SetDown(true) // so it gets nothing after the snapshots
		n.goBack(holder, late)
		n.archive.SetDown(false)
		n.Run(late + 8*time.Second)
		before := n.announced
		n.Run(10 * time.Second)
		says := func(reason string) bool { return strings.Contains(n.reasons(), reason) }
		switch {
		case n.Err() != nil:
			n.t.Fatal(n.Err())
		case !n.forked:
			n.t.Fatalf("the story has no fork: %s", n.reasons())
		case n.announced > before:
			n.t.Fatalf("rounds go on, at %d: %s", n.newest, n.reasons())
		case !says("has forked") && !says("keelstone recover"):
			n.t.Fatalf("nobody says why rounds have stopped: %s", n.reasons())
		}
	})
}
