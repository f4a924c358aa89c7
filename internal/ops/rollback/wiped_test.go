package rollback

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// forgetRounds leaves some rounds on no seat and no holder of the record. Two seats and a holder are cut off and miss them.
// Two liars then deny them, and say that they have kept running. The other seats and holders return on empty disks.
func (n *network) forgetRounds(alsoWiped ...string) {
	liars, snapshots := certifiers(0, 1), map[string]*disk.Mem{}
	n.Isolate("certifier-2", "certifier-3", "aggregator-0-2", "gateway-0")
	for _, name := range slices.Concat(certifiers(4, 5, 6), []string{"aggregator-0-0", "aggregator-0-1"}, alsoWiped) {
		snapshots[name] = disk.NewMem()
	}
	for _, name := range liars {
		snapshots[name] = n.Node(name).Disk.Clone()
	}
	n.wantRounds(8)
	for _, node := range n.nodes {
		if snapshots[node.Name] != nil || strings.HasPrefix(node.Name, "aggregator-1") {
			node.Crash()
		}
	}
	n.Run(time.Second) // for the messages in flight
	n.Heal()
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*Answer); ok && slices.Contains(liars, p.From.Name) {
			lie := *m
			p.Message, lie.Live = &lie, true
		}
		n.observe(p)
	}
	for _, node := range n.nodes {
		if snapshots[node.Name] != nil {
			node.Disk = snapshots[node.Name]
			node.Restart()
		}
	}
}

func (n *network) wantNoForkUntil(awaited string) {
	n.t.Helper()
	if n.Run(20 * time.Second); n.forked || n.Err() != nil {
		n.t.Fatalf("rounds %v were certified twice (%v)", n.rivals, n.Err())
	}
	if held := n.gate("certifier-4").Held(); !strings.Contains(held, awaited) || !strings.Contains(held, lastResort) {
		n.t.Fatalf("a wiped seat says %q", held)
	}
}

func TestWipedSeatsAndHoldersForkNoRoundThatOnlyADeadShardRemembers(t *testing.T) {
	n := newNetwork(t, 1, false)
	n.forgetRounds()
	n.wantNoForkUntil("certifier-5, certifier-6")
}

func TestWipedSeatsAndReplicasForkNoRoundThatOnlyTheArchiveRemembers(t *testing.T) {
	n := newNetwork(t, 1, true)
	n.forgetRounds("aggregator-1-0", "aggregator-1-1", "aggregator-1-2")
	n.archive.SetDown(true)
	n.wantNoForkUntil("certifier-5, certifier-6")
}

func (n *network) restartAfterASecond(names ...string) {
	for _, name := range names {
		n.After(time.Second, n.Node(name).Restart)
	}
}

func (n *network) wipeAfter(pause time.Duration, names ...string) {
	for _, name := range names {
		n.Node(name).Crash()
	}
	n.Run(pause)
	for _, name := range names {
		n.Node(name).Disk = disk.NewMem()
		n.Node(name).Restart()
	}
}

// They may be the only honest seats that knew of a recovery, and every other node may have missed it.
func TestThreeWipedSeatsNeedOneWordAfterALongPauseThoughEveryNodeAnswers(t *testing.T) {
	n := newNetwork(t, 1, true)
	n.wipeAfter(time.Minute, certifiers(4, 5, 6)...)
	if n.Run(2 * time.Second); !n.gate("certifier-4").word.asking() {
		t.Fatal("a seat that can do nothing has yet to ask for the word")
	}
	before := n.announced
	if n.wantNoForkUntil("certifier-5, certifier-6 did not answer from intact data"); n.announced > before {
		t.Fatal("the seats count, though they may have taken part in a recovery")
	}
	if declared := n.resume("certifier-4"); declared.Roster != n.Roster.Version {
		t.Fatalf("the word is about roster %d", declared.Roster)
	}
	n.wantRounds(8)
	for _, name := range committee {
		if !n.gate(name).Intact() {
			t.Fatalf("%s has not caught up: %s", name, n.reasons())
		}
	}
}

// They and two liars may be the five that granted a term, which no other seat then knows of.
func TestThreeWipedSeatsNeedOneWordAfterAShortPauseToo(t *testing.T) {
	n := newNetwork(t, 1, true)
	n.wipeAfter(time.Second, certifiers(4, 5, 6)...)
	before := n.announced
	if n.wantNoForkUntil("certifier-5, certifier-6 did not answer from intact data"); n.announced > before {
		t.Fatal("the seats count, with no fifth intact peer")
	}
	n.resume("certifier-4")
	n.wantRounds(3)
}

// The shard may have grown just before, and certified a round that only its new replicas still have.
func TestThreeWipedSeatsNeedOneWordBesideTwoRestartedHolders(t *testing.T) {
	n := newNetwork(t, 1, true)
	n.restartAfterASecond("aggregator-0-1", "aggregator-0-2", "aggregator-1-0")
	n.wipeAfter(5*time.Second, certifiers(4, 5, 6)...)
	before := n.announced
	if n.wantNoForkUntil("certifier-5"); n.announced > before || strings.Contains(n.reasons(), theArchive) {
		t.Fatalf("%d more rounds were certified: %s", n.announced-before, n.reasons())
	}
	n.resume("certifier-4")
	n.wantRounds(3)
}

func TestAWipedSeatBesideTwoDeadOnesNeedsTheWordAfterALongPause(t *testing.T) {
	n := newNetwork(t, 1, false)
	n.Node("certifier-0").Crash()
	n.Node("certifier-1").Crash()
	n.wipeAfter(time.Minute, "certifier-4")
	before := n.announced
	if n.wantNoForkUntil("certifier-0"); n.announced > before {
		t.Fatal("the seat counts, though it may have taken part in a recovery")
	}
	n.resume("certifier-4")
	n.wantRounds(3)
}
