package rollback

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

var committee = certifiers(0, 1, 2, 3, 4, 5, 6)

// copyDisks copies every disk, a little apart, as a tool does while the nodes run. The function that it
// returns cuts the power, and starts every node, on its copy unless it is one of the originals.
func (n *network) copyDisks() (putBack func(originals ...string)) {
	copies := map[string]*disk.Mem{}
	for _, node := range n.nodes {
		n.Run(n.upTo(200 * time.Millisecond))
		copies[node.Name] = node.Disk.Clone()
	}
	return func(originals ...string) {
		for _, node := range n.nodes {
			if node.Crash(); !slices.Contains(originals, node.Name) {
				node.Disk, n.copied[node.Name] = copies[node.Name], true
			}
		}
		n.Run(time.Second) // for the messages in flight
		for _, node := range n.nodes {
			node.Restart()
		}
	}
}

func (n *network) gate(name string) *Gate { return n.Node(name).Handler.(*Gate) }

// wantWaiting requires that no round is announced for a while, and that those certifiers ask for their operators' word.
func (n *network) wantWaiting(names ...string) {
	n.t.Helper()
	before := n.announced
	if n.Run(12 * time.Second); n.announced > before || n.Err() != nil {
		n.t.Fatalf("rounds went on, to %d (%v)", n.newest, n.Err())
	}
	for _, name := range names {
		if held := n.gate(name).Held(); !strings.Contains(held, theCountWaits) || !strings.Contains(held, lastResort) {
			n.t.Fatalf("%s says %q", name, held)
		}
	}
}

const theCountWaits = "waits for four certifiers on intact data"

func (n *network) resume(names ...string) (last Declared) {
	for _, name := range names {
		var err error
		if last, err = DeclareLast(n.Node(name).Disk); err != nil {
			n.t.Fatal(err)
		}
	}
	return last
}

// A node that stopped before the network did has rounds that the copies lack, and yet not the last.
func TestOldCopiesAreNotFreedByANodeThatWasNotCopied(t *testing.T) {
	t.Parallel()
	for _, original := range []string{"certifier-0", "aggregator-0-2", "gateway-0"} {
		for story, stopsAfter := range map[string]int{"idle since before the copy": -1, "stopped some rounds after it": 4} {
			t.Run(original+" "+story, func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, 1, false)
				if stopsAfter < 0 {
					n.Node(original).Crash()
					n.wantRounds(3)
				}
				putBack := n.copyDisks()
				if stopsAfter > 0 {
					n.wantRounds(uint64(stopsAfter))
					n.Node(original).Crash()
				}
				n.wantRounds(6)
				putBack(original)
				n.wantWaiting(committee...)
			})
		}
	}
}

// The bucket gets no round after the copy was made, so nothing in it says that the network went on elsewhere.
func TestOldCopiesDoNotGoByABucketThatWasLeft(t *testing.T) {
	t.Parallel()
	for _, idle := range [][]string{nil, {"certifier-0"}, {"aggregator-0-2"}} {
		t.Run(fmt.Sprint("idle ", idle), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2, true)
			for _, name := range idle {
				n.Node(name).Crash()
			}
			n.wantRounds(3)
			n.archive.SetDown(true)
			putBack := n.copyDisks()
			n.wantRounds(6)
			putBack(idle...)
			n.archive.SetDown(false)
			n.wantWaiting(committee...)
		})
	}
}

// Every replica and the archive are on their own disks, and have the newest round, which counts for nothing.
func TestOldCertifiersGoOnUnaskedAfterAFullStopOnlyBesideFiveIntactOnes(t *testing.T) {
	t.Parallel()
	for intact := range roster.Seats {
		t.Run(fmt.Sprint(intact, " intact"), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, uint64(intact), true)
			originals := slices.Clone(committee[:intact])
			for _, node := range n.nodes[roster.Seats:] {
				originals = append(originals, node.Name)
			}
			putBack := n.copyDisks()
			n.wantRounds(6)
			if putBack(originals...); intact < 4 {
				n.wantWaiting(committee...)
				n.resume(committee[:4]...)
				n.wantWaiting(committee[4:]...) // a word is for its own node, and makes no data intact
				n.resume(committee[4])
			} else if intact == 4 { // and the three may have forgotten a recovery
				n.wantNoForkUntil(committee[5])
				n.resume(committee[4])
			}
			n.wantRounds(8)
			for _, name := range committee {
				if n.forked || !n.gate(name).Intact() || n.gate(name).word.asking() {
					t.Fatalf("forked: %v; %s has %q data: %s", n.forked, name, n.gate(name).standing, n.reasons())
				}
			}
		})
	}
}

// copiedNetwork is a stopped network's copy, which waits for nothing but the count.
func copiedNetwork(t *testing.T) *network {
	t.Parallel()
	n := newNetwork(t, 3, false)
	n.Run(500 * time.Millisecond) // so that the last round is stored, and not only locked
	for _, node := range n.nodes {
		node.Crash()
	}
	n.copyDisks()()
	n.wantWaiting(committee...)
	return n
}

func TestTheWordNamesTheRoundThatItDeclaresTheLast(t *testing.T) {
	n := copiedNetwork(t)
	declared, last := n.resume("certifier-0"), n.certified[n.newest]
	if declared.Round != last.Round || declared.Time.UnixMilli() != last.Time || !slices.Equal(declared.Without, []string{theCount}) {
		t.Errorf("after round %d, of %d, it declares %+v", last.Round, last.Time, declared)
	}
}

// A snapshot of memory has the word in it, and a certifier that has caught up on it.
func TestACertifierThatRestartsOrWakesHasForgottenTheWord(t *testing.T) {
	n := copiedNetwork(t)
	n.resume(committee[:4]...)
	n.Run(time.Second)
	n.wakings["certifier-0"]++
	n.Node("certifier-1").Crash()
	n.Node("certifier-1").Restart()
	n.Run(time.Second)
	n.resume(committee[4:6]...)
	n.wantWaiting(committee[:2]...)
	n.resume("certifier-0")
	n.wantRounds(3)
}

// A replica or gateway that heard five certifiers name an old round as the newest would serve from it.
func TestCertifiersThatWaitNameNoRoundToThoseWhoServe(t *testing.T) {
	n := copiedNetwork(t)
	n.Hook = func(p *simloop.Packet) {
		if _, names := p.Message.(*wire.Latest); names && p.From.Name == "certifier-0" && !slices.Contains(committee, p.To.Name) {
			t.Errorf("it names its round to %s", p.To.Name)
		}
	}
	for _, name := range []string{replica, "gateway-0"} {
		n.Node(name).Env.Send("certifier-0", new(wire.LatestRequest))
	}
	if n.Run(time.Second); n.gate(replica).logic.Status().Ready {
		t.Error("a replica is ready")
	}
}

func TestOneWordServesACopiedCertifierThatWaitsForLostReplicas(t *testing.T) {
	w := coldWorld(t, copied, 9, shardZero...)
	w.wantHeld("certifier-0", "did not answer yet")
	w.resume("certifier-0", append(slices.Clone(shardZero), theCount)...)
	if w.wantRunning("certifier-0", 9); !w.gate("certifier-0").Excused() {
		t.Error("it asks again")
	}
}

// They may be folders from `init` that were deployed a second time.
func TestNewCertifiersNeedNoCountOnlyIfNothingHasARound(t *testing.T) {
	for _, holder := range []string{"", "gateway-0", replica, theArchive} {
		w := coldWorld(t, unproven, 0, holder)
		if holder == theArchive {
			w.useArchive()
			w.archive.SetDown(true)
			w.wantHeld("certifier-0", "to find the archive unused")
			w.archive.SetDown(false)
		} else if holder != "" {
			w.add(proven, w.latest(4), holder)
		}
		if !w.startedWithin(3*time.Second, "certifier-0") || w.gate("certifier-0").Excused() != (holder == "") {
			t.Errorf("with a round on %q, it needs no count: %v", holder, w.gate("certifier-0").Excused())
		}
	}
}

// No certifier hears that the first round is certified, and the replicas do.
func TestAPowerCutInTheFirstRoundNeedsNoOperator(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 4, 2, true)
	n.Hook = func(p *simloop.Packet) {
		n.observe(p)
		p.Drop = n.newest > 0 && slices.Contains(committee, p.To.Name)
	}
	n.wantRounds(1)
	n.Run(500 * time.Millisecond)
	for _, node := range n.nodes {
		node.Crash()
	}
	n.Hook = n.observe
	for _, node := range n.nodes {
		node.Restart()
	}
	n.wantRounds(3)
}

// A liar may have kept those rounds back, and asked for a vote, only to make the seat look as if it had caught up.
func TestACopyIsNotMadeIntactByRoundsThatGoOnWithoutIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 5, false)
	n.Hook = func(p *simloop.Packet) {
		n.observe(p)
		m, answers := p.Message.(*certifier.Knowledge)
		p.Drop = p.Drop || answers && m.Briefs != roster.Number{} && p.From.Name > "certifier-4"
	}
	n.Node("certifier-0").Crash()
	n.copied["certifier-0"] = true
	n.Node("certifier-0").Restart()
	if n.wantRounds(6); n.gate("certifier-0").Intact() {
		t.Fatal("it is intact")
	}
	n.Hook = n.observe
	if n.wantRounds(4); !n.gate("certifier-0").Intact() {
		t.Fatal("it has been briefed, and is not intact")
	}
}

// Three certifiers that took themselves for intact and live would let every node in.
func TestACopyThatLacksTheCountTakesNoBallotAndNoRoundProvesIt(t *testing.T) {
	w := coldWorld(t, copied, 8)
	logic, gate := w.wantRunning("certifier-0", 8), w.gate("certifier-0")
	gate.logic = shortStub{logic}
	prepare := &ballot.Prepare{Proposal: ballot.Proposal{Block: w.latest(9).Round.Block}}
	for _, from := range []roster.Node{w.Roster.Replicas(0)[0], roster.NewNode(roster.Operator, 0, 0)} {
		if gate.Handle(from, prepare); len(logic.asked) > 0 {
			t.Fatalf("it is asked to vote for %s", from.Name)
		}
	}
	w.Run(time.Second)
	logic.latest = w.latest(9) // as a peer had stored it before the stop
	if w.Run(time.Second); gate.live || gate.Intact() {
		t.Fatal("it takes the network to be running")
	}
}

// shortStub is a certifier that has merged every seat, and found none intact.
type shortStub struct{ *stub }

func (shortStub) Tally() certifier.Tally { return certifier.Tally{Merged: roster.Seats} }

// It cannot tell two dead seats from two that are cut off, and alone know of a mark or a term.
func TestAWipedSeatBesideTwoDeadOnesNeedsAFifthPeerOrTheWord(t *testing.T) {
	t.Parallel()
	const wiped, dead = "certifier-0", "aggregator-0-2"
	for story, ends := range map[string]func(*network){
		"the word is given, and a replica is down": func(n *network) {
			n.Node(dead).Crash()
			n.resume(wiped)
			if n.Run(10 * time.Second); !strings.Contains(n.gate(wiped).Held(), dead+" did not answer") {
				n.t.Fatalf("it says %q", n.gate(wiped).Held())
			}
			n.Node(dead).Restart()
		},
		"a third seat returns": func(n *network) { n.Node("certifier-6").Restart() },
		"the word is given":    func(n *network) { n.resume(wiped) },
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 6, false)
			for _, name := range certifiers(0, 5, 6) {
				n.Node(name).Crash()
			}
			n.Run(time.Second)
			n.Node(wiped).Disk = disk.NewMem()
			n.Node(wiped).Restart()
			before := n.announced
			n.Run(15 * time.Second)
			if held := n.gate(wiped).Held(); n.announced > before || !strings.Contains(held, "certifier-6 did not answer") || !strings.Contains(held, lastResort) {
				t.Fatalf("rounds went on: %v, and it says %q", n.announced > before, held)
			}
			ends(n)
			if n.wantRounds(5); n.forked || !n.gate(wiped).Intact() || n.gate(wiped).Held() != "" || n.gate(wiped).word.asking() {
				t.Fatalf("forked: %v; it has %q data: %s", n.forked, n.gate(wiped).standing, n.reasons())
			}
		})
	}
}
