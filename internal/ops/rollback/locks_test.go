package rollback

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

const lockHolder = "certifier-3"

func (n *network) lockOf(seat string) *ballot.Prepared {
	return n.Node(seat).Handler.(*Gate).logic.(locker).Lock()
}

// leaveALoneLock has a round certified in a later ballot than the snapshots know. Before anyone hears of
// that, all but lockHolder go back. No ballot and no peer's catching up then reaches it.
func (n *network) leaveALoneLock(meddle func(*network, *simloop.Packet)) {
	snapshots := map[string]*disk.Mem{}
	for _, node := range n.nodes {
		snapshots[node.Name] = node.Disk.Clone()
	}
	for range 2 {
		sequencer := n.Node(n.lockOf(lockHolder).Endorsement.By)
		sequencer.Crash()
		sequencer.Restart()
		n.wantRounds(3)
	}
	n.Hook = func(p *simloop.Packet) {
		n.observe(p)
		_, p.Drop = p.Message.(*wire.Certified)
	}
	n.wantRounds(1)
	if !n.RunUntil(time.Second/2, func() bool { return certifier.StoredLock(n.Node(lockHolder).Env).Rank().Round == n.newest }) {
		n.t.Fatal("the holder has not locked the last round")
	}
	n.Hook = func(p *simloop.Packet) {
		n.observe(p)
		switch p.Message.(type) {
		case *ballot.Open, *certifier.Inquiry:
			p.Drop = p.Drop || p.To.Name == lockHolder
		}
		meddle(n, p)
	}
	for _, node := range n.nodes {
		if node.Name != lockHolder {
			node.Crash()
			node.Disk = snapshots[node.Name]
			n.After(time.Second+n.upTo(time.Second), node.Restart)
		}
	}
}

// forgeLocks has two seats show a higher lock with no valid votes, which a replica has endorsed.
func forgeLocks(n *network, p *simloop.Packet) {
	if a, ok := p.Message.(*Answer); ok && slices.Contains(certifiers(0, 6), p.From.Name) {
		forged := *certifier.StoredLock(n.Node(lockHolder).Env)
		forged.Ballot.Term++
		by := forged.Endorsement.By
		a.Lock = &ballot.SignCommit(ballot.CurrentEpoch(n.Network, nil), ballot.Open{Owner: by}, forged, n.Keys[by]).Prepared
	}
}

// crashAfterThePoll cuts each seat's power once, as its logic starts.
func crashAfterThePoll() func(*network, *simloop.Packet) {
	crashed := map[string]bool{}
	return func(n *network, p *simloop.Packet) {
		if _, ok := p.Message.(*certifier.Inquiry); ok && !crashed[p.From.Name] {
			crashed[p.From.Name] = true
			n.After(0, p.From.Crash)
			n.After(tickEvery, p.From.Restart)
		}
	}
}

func TestSnapshotsKeepARoundThatOneSeatHasOnlyLocked(t *testing.T) {
	nothing := func(*network, *simloop.Packet) {}
	for name, c := range map[string]struct {
		meddle                 func(*network, *simloop.Packet)
		holderRunsOn, onQuorum bool
	}{
		"after a power cut":       {meddle: nothing},
		"the holder runs on":      {meddle: nothing, holderRunsOn: true},
		"on a quorum":             {meddle: nothing, onQuorum: true},
		"beside forged locks":     {meddle: forgeLocks},
		"with a second power cut": {meddle: crashAfterThePoll()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1, c.onQuorum)
			if n.quorumStart = c.onQuorum; c.onQuorum {
				n.archive.SetDown(true)
			}
			n.leaveALoneLock(c.meddle)
			if holder := n.Node(lockHolder); !c.holderRunsOn {
				holder.Crash()
				n.After(5*time.Second, holder.Restart)
			}
			if c.onQuorum {
				n.archive.SetDown(false)
				n.After(2*time.Second, n.Node("certifier-5").Crash)
			}
			last := n.newest
			n.newest = 0
			if !n.RunUntil(time.Minute, func() bool { return n.newest >= last }) || n.Err() != nil {
				t.Fatalf("round %d is not announced again (%v): %s", last, n.Err(), n.reasons())
			}
			if n.forked {
				t.Fatalf("rounds %v were certified twice", n.rivals)
			}
		})
	}
}

func TestALockIsSentOnceAndKeptThroughALongWait(t *testing.T) {
	w := newWorld(t)
	w.addAll(proven, 6, "gateway-0", lockHolder)
	w.locked = 7
	w.add(proven, w.latest(6), lockHolder)
	w.Run(time.Second)
	w.Hook = func(p *simloop.Packet) {
		if a, ok := p.Message.(*Answer); ok && a.Lock != nil {
			t.Fatalf("%s sends %s its lock again", p.From.Name, p.To.Name)
		}
	}
	if w.Run(time.Second); w.gate("certifier-0").poll.locks[lockHolder].Rank().Round != 7 {
		t.Fatal("the lock is forgotten")
	}
}
