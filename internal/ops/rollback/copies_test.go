package rollback

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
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

const noArchive = "the copy was made with no archive"

// bareCopy is a network with no archive that was copied at round 6, without some nodes.
func bareCopy(t *testing.T, locked uint64, but ...string) *world {
	w := newWorld(t)
	w.locked = locked
	w.addAll(copied, 6, but...)
	return w
}

func TestACopyWithNoArchiveNeedsTheOperatorsWord(t *testing.T) {
	w := bareCopy(t, 6)
	w.wantSaying(replica, noArchive)
	w.wantVotes(false, "with no word")
	w.useArchive()
	w.restartAll()
	w.wantSaying(replica, noArchive)
	w.resume(replica, theArchive)
	w.wantStarted(replica)
}

func TestOnlyANodeThatHasOutrunACopyWithNoArchiveFreesIt(t *testing.T) {
	const holder = "aggregator-0-2"
	for name, c := range map[string]struct {
		node   string
		is     standing
		round  int
		locked uint64
		frees  bool
	}{
		"a replica that ran on":             {holder, proven, 8, 7, true},
		"an idle replica":                   {holder, proven, 6, 6, false},
		"an idle certifier":                 {"certifier-6", proven, 6, 6, false},
		"the only one with the last round":  {holder, proven, 7, 7, false},
		"a replica that was copied later":   {holder, copied, 8, 6, false},
		"a gateway, which may be a copy":    {"gateway-0", proven, 8, 6, false},
		"a certifier that was copied later": {"certifier-6", copied, 8, 6, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := bareCopy(t, c.locked, c.node)
			w.add(c.is, w.latest(c.round), c.node)
			if !c.frees {
				w.wantSaying(replica, noArchive)
				return
			}
			w.wantRunning(replica, 8)
			w.Node(replica).Restart() // the other copies have now learned the round
			w.wantRunning(replica, 8)
			w.wantVotes(true, "once shard 0 has gone on")
		})
	}
}

// An idle node starts, and learns the newest round of a copy that was made while the network ran.
func TestAnIdleNodeDoesNotFreeACopyByWhatItLearnsFromIt(t *testing.T) {
	w := bareCopy(t, 6, "certifier-6", "aggregator-0-2")
	w.add(proven, w.latest(6), "certifier-6")
	w.add(copied, w.latest(8), "aggregator-0-2")
	w.wantRunning("certifier-6", 8)
	w.wantSaying(replica, noArchive)
}

// The bucket cannot be part of the copy, and has rounds up to 9 unless it was emptied.
func TestACopyGoesByABucketOnlyIfThatEndsWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		round   int
		locked  uint64
		emptied bool
		says    string
	}{
		"the newest copy":             {9, 9, false, ""},
		"replicas that lag a round":   {8, 9, false, ""},
		"a bucket that may be left":   {6, 6, false, "may since have left this archive"},
		"a bucket that was made anew": {6, 6, true, "the archive is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.locked = c.locked
			if w.useArchive(); c.emptied {
				w.archive = new(buckettest.Memory)
				_, err := archive.Claim(t.Context(), w.archive, w.Network.ID)
				w.check(err)
			}
			w.addAll(copied, c.round)
			if c.says != "" {
				w.wantSaying(replica, c.says)
			}
			w.wantVotes(c.says == "", "beside "+name)
		})
	}
}

func TestCopiesGoOnBesideAHolderAndABucket(t *testing.T) {
	w := newWorld(t)
	w.useArchive()
	w.addAll(copied, 6, "aggregator-0-2")
	w.add(proven, w.latest(9), "aggregator-0-2")
	w.wantVotes(true, "beside a holder")
}
