package vouch

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// copiedWorld is a network that was copied with its archive, without some nodes.
func copiedWorld(t *testing.T, but ...string) *world {
	w := newWorld(t)
	w.sharesFolder = true
	w.useArchive()
	w.addAll(copied, 9, but...)
	return w
}

// wantVotes requires certifier-0 to have started, and to vote for both a replica and the operator, or for neither.
func (w *world) wantVotes(want bool, when string) {
	w.t.Helper()
	if !w.startedWithin(listenFor+5*tickEvery, "certifier-0") {
		w.t.Fatalf("%s, it says %q", when, w.gate("certifier-0").Held())
	}
	last, logic := w.chain.Latest(), w.gate("certifier-0").logic.(*stub)
	prepare := &ballot.Prepare{Proposal: ballot.Proposal{Block: last.Child(0, last.Cut, last.Roots, 0, nil)}}
	for _, from := range []roster.Node{w.Roster.Replicas(0)[0], roster.NewNode(roster.Operator, 0, 0)} {
		logic.asked = nil
		if w.gate("certifier-0").Handle(from, prepare); (len(logic.asked) > 0) != want {
			w.t.Fatalf("%s, it votes for %s: %v", when, from.Name, !want)
		}
	}
}

// wantSaying is wantHeld for a wait that no timer bears on.
func (w *world) wantSaying(name, words string) {
	w.t.Helper()
	if w.startedWithin(listenFor+5*tickEvery, name) || !strings.Contains(w.gate(name).Held(), words) {
		w.t.Fatalf("%s says %q, and not %q", name, w.gate(name).Held(), words)
	}
}

func (w *world) wantStarted(name string) {
	w.t.Helper()
	if !w.startedWithin(5*tickEvery, name) {
		w.t.Fatalf("%s says %q", name, w.gate(name).Held())
	}
}

func TestACopiedCertifierVotesOnlyAfterTheOperatorsWord(t *testing.T) {
	for _, toReplicas := range []bool{false, true} {
		w := copiedWorld(t)
		w.wantVotes(false, "with no word")
		w.resume("aggregator-0-1", theArchive)
		w.wantVotes(false, "on one replica's word")
		if toReplicas {
			w.resume("aggregator-0-2", theArchive)
		} else {
			w.resume("certifier-0")
		}
		w.wantVotes(true, "after the word")
		w.restartAll()
		w.wantVotes(false, "after a restart")
	}
}

func TestACopiedCertifierThatIsVouchedForNeedsNoWord(t *testing.T) {
	for _, originals := range [][]string{certifiers(1, 2, 3, 4), shardZero[1:]} {
		w := copiedWorld(t, originals...)
		w.add(proven, w.latest(9), originals...)
		w.wantVotes(true, "beside vouchers")
	}
}

func TestOneWordServesACopiedCertifierThatWaitsForLostReplicas(t *testing.T) {
	w := copiedWorld(t, shardZero...)
	w.wantSaying("certifier-0", "did not answer yet")
	w.resume("certifier-0", shardZero...)
	w.wantVotes(true, "after the word")
}

// They may be those of `move` or `recover`, or folders from `init`.
func TestNewReplicasDoNotLeadCopiedCertifiersOn(t *testing.T) {
	w := copiedWorld(t, shardZero...)
	w.add(unproven, w.latest(9), shardZero...)
	w.wantSaying(replica, "certifiers, whose data may be an old copy")
	w.wantVotes(false, "beside new replicas")
	for _, name := range certifiers(0, 1, 2, 3, 4) {
		w.resume(name)
	}
	w.wantStarted(replica)
}

func TestAnotherArchiveOrNoneDoesNotFreeACopy(t *testing.T) {
	for _, wasFolder := range []bool{false, true} {
		for _, place := range []string{"", "another"} {
			w := newWorld(t)
			w.sharesFolder = wasFolder
			w.useArchive()
			w.archive.SetDown(true)
			w.addAll(copied, 9)
			w.wantSaying(replica, "archive")
			w.archive.SetDown(false)
			w.sharesFolder, w.Roster.Archive = false, place
			w.restartAll()
			w.wantSaying(replica, "the archive has been moved or stopped")
			w.resume(replica, theArchive)
			w.wantStarted(replica)
		}
	}
}

// Three certifiers that took themselves for proven and live would let every node in.
func TestARoundFromBeforeTheStopDoesNotProveACopiedCertifier(t *testing.T) {
	w := copiedWorld(t)
	w.wantVotes(false, "with no word")
	w.chain.Idle()
	w.gate("certifier-0").logic.(*stub).latest = wire.Latest{Round: w.chain.Latest(), Handovers: w.latest(9).Handovers}
	if w.Run(time.Second); w.gate("certifier-0").live {
		t.Fatal("it takes the network to be running")
	}
}
