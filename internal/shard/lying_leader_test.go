package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A leader that lies is outside the fault model, and can stop its shard. These tests require what must hold even so:
// what earlier terms accepted is kept, no state is rebound, and the shard can be recovered.

// grantTerm has a replica of shard 1 claim a term, as any can, and returns the heartbeat that shows its grants.
func (n *network) grantTerm(liar *Replica, term uint64) *shardlog.Signal {
	self, _ := n.Roster.Node(liar.env.Name)
	candidacy := fence.NewCandidacy(liar.env, fence.SignClaim(n.Network.ID, liar.env.Key, 1, term, uint8(self.Index), 1))
	n.Hook = func(p *simloop.Packet) {
		if granted, is := p.Message.(*fence.Granted); is {
			seat, _ := n.Roster.Node(p.From.Name)
			candidacy.Add(seat, granted)
		}
		p.Drop = p.From.Name == self.Name && strings.HasPrefix(p.To.Name, "aggregator-1-")
	}
	candidacy.Ask()
	end := func(fence.Grant) bool { return true }
	n.until("it is granted", func() bool { return candidacy.Mandate(end) != nil })
	return &shardlog.Signal{Type: pb.MsgHeartbeat, Term: term, Mandate: candidacy.Mandate(end)}
}

// inventedEntry is passed off as one of an earlier leader's.
func inventedEntry(n *network, liar *Replica, marked proof.Position) []any {
	term := marked.Term + 2
	return []any{
		n.grantTerm(liar, term),
		&shardlog.Append{Term: term, AfterTerm: marked.Term, After: marked.Index, EntryTerm: marked.Term + 1, Mark: marked.Index + 1},
	}
}

func TestALeaderThatInventsAnEntryRebindsNothing(t *testing.T) {
	t.Parallel()
	recoverFromForgery(t, inventedEntry)
}

// emptiedEntries have their true positions. But their spends are left out.
func emptiedEntries(n *network, liar *Replica, marked proof.Position) []any {
	term, end := marked.Term+2, liar.log.Marked().Index
	forged := []any{n.grantTerm(liar, term)}
	for after := marked.Index; after < end; after++ {
		forged = append(forged, &shardlog.Append{Term: term, AfterTerm: marked.Term, After: after, EntryTerm: marked.Term, Mark: end})
	}
	return append(forged, &shardlog.Append{Term: term, AfterTerm: marked.Term, After: end, EntryTerm: term, Mark: end})
}

func TestALeaderThatEmptiesAFollowersEntriesRebindsNothing(t *testing.T) {
	t.Parallel()
	recoverFromForgery(t, emptiedEntries)
}

func TestALeaderThatForgesAnEarlierTermsEntriesStopsNothing(t *testing.T) {
	t.Parallel()
	outlastForgery(t, inventedEntry)
	outlastForgery(t, emptiedEntries)
}

func TestALeaderThatLiesLosesNoAcceptedSpend(t *testing.T) {
	t.Parallel()
	n := newArchivedNetwork(t)
	n.forgeAndDie(emptiedEntries)
	n.Hook = nil
	n.Run(30 * time.Second)
	first := n.requests[len(n.requests)-1].spend
	rival := n.submit(proof.SignSpend(n.Network.ID, n.owner, first.Source(), hashOf("rival")))
	if n.await("a rival is answered", rival, answered); rival[0].answer.Payload == hashOf("rival") {
		t.Error("a rival of an accepted spend is certified")
	}
}

// The liar is elected in the usual way, and its forgery agrees with every grant: it only makes the last term longer.
func TestALeaderThatStartsItsTermAtTwoPlacesRebindsNothing(t *testing.T) {
	t.Parallel()
	n := newArchivedNetwork(t)
	victim := n.replica(n.follower(1))
	var heartbeat *shardlog.Signal
	links := map[uint64]proof.Hash{}
	n.Hook = func(p *simloop.Packet) {
		if !strings.HasPrefix(p.From.Name, "aggregator-1-") {
			return
		}
		if s, is := p.Message.(*shardlog.Signal); is && s.Type == pb.MsgHeartbeat {
			heartbeat = s
		}
		if a, is := p.Message.(*shardlog.Append); is {
			links[a.After] = a.Previous
		}
		toSequencer := strings.HasPrefix(p.To.Name, "aggregator-0-") // a round with the true entries would mend the victim
		p.Drop = toSequencer || p.To.Name == victim.env.Name
	}
	old := n.Node(n.leader(1))
	old.Kill()
	old.Restart()
	n.until("there is a new leader", n.open)
	n.await("they are accepted", n.submit(n.freshIn(1, 10)...), accepted)
	n.Run(10 * time.Millisecond)

	liar, _ := n.Roster.Node(n.leader(1))
	held, end := victim.log.Marked(), n.replica(liar.Name).log.Marked()
	victim.Handle(liar, heartbeat)
	for after, link := held.Index, links[held.Index]; after <= end.Index; after++ {
		forged := &shardlog.Append{Term: end.Term, AfterTerm: held.Term, After: after, EntryTerm: held.Term}
		if after == end.Index {
			forged.EntryTerm, forged.Mark = end.Term, end.Index+1
		}
		link = linkTo(link, forged)
		victim.Handle(liar, forged)
	}
	n.Node(liar.Name).Kill()
	n.Hook = nil
	n.requireRecovery()
}

// newArchivedNetwork has two shards, and some spends of shard 1 certified.
func newArchivedNetwork(t *testing.T) *network {
	n := newNetwork(t, 2)
	n.startArchive()
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
	n.untilArchived()
	return n
}

func recoverFromForgery(t *testing.T, forge forgery) {
	n := newArchivedNetwork(t)
	n.forgeAndDie(forge)
	n.requireRecovery()
}

// requireRecovery lets shard 1 do what it can, and recovers it. Then a rival of every spend so far is sent. Where
// the first was certified the rival must lose, and no state may ever have been proved with two payloads.
func (n *network) requireRecovery() {
	n.Run(30 * time.Second)
	n.Hook = nil
	n.recoverShard(1)
	earlier := slices.Clone(n.requests)
	var rivals []proof.Spend
	for _, q := range earlier {
		rivals = append(rivals, proof.SignSpend(n.Network.ID, n.owner, q.spend.Source(), hashOf("rival")))
	}
	later := n.submit(rivals...)
	n.await("the rivals are answered", later, answered)
	bound := 0
	for i, q := range earlier {
		rival := later[i].answer
		if !rival.Spent {
			n.t.Fatalf("a rival got kind %d, and no proof of a binding", later[i].kind)
		}
		if q.answer.Spent {
			if bound++; rival.Payload != q.answer.Payload || rival.Round != q.answer.Round {
				n.t.Fatalf("a state that was proved as %+v is now %+v", q.answer, rival)
			}
		}
	}
	if bound < 10 {
		n.t.Fatalf("only %d spends had been certified", bound)
	}
	fresh := n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
	for _, node := range n.Roster.Replicas(1) {
		n.proves(node.Name, slices.Concat(later, fresh))
	}
}

// recoverShard takes the steps of `keelstone recover`, for a shard whose certified spends are all archived.
func (n *network) recoverShard(shard uint16) {
	for _, node := range n.Roster.Replicas(shard) {
		n.Node(node.Name).Kill()
		n.Node(node.Name).Err = nil // the forgery may have stopped it
	}
	cfg := newlog.Config{Genesis: n.Genesis, Waiting: func(string) {}, Suspending: func() {}}
	var outlook *newlog.Outlook
	operator := n.Add(roster.OperatorName, func(env loop.Env) (loop.Handler, error) {
		return newlog.StartLastLook(env, cfg, []uint16{shard}, func(o *newlog.Outlook) { outlook = o }), nil
	})
	n.until("the shard is suspended", func() bool { return outlook != nil })
	for _, node := range n.Roster.Replicas(shard) {
		n.Rekey(node.Name)
	}
	n.Roster.SetRestart(outlook.Restarts[0])
	enacted := false
	operator.Boot = func(env loop.Env) (loop.Handler, error) {
		return newlog.StartEnact(env, cfg, func(chain.Block) error { return nil }, func([]chain.Round) { enacted = true })
	}
	operator.Restart()
	n.until("the restart is certified", func() bool { return enacted })
	for _, node := range n.Roster.Replicas(shard) {
		replica := n.Node(node.Name)
		replica.Key, replica.Disk = n.Keys[node.Name], disk.NewMem()
		replica.Restart()
	}
	n.until("every shard takes spends", n.open)
}

// No grant covers a term's own entries. The follower has no proof that these are marked, so the next leader replaces them.
func TestALeaderThatForgesItsOwnTermsEntriesLosesNoAcceptedSpend(t *testing.T) {
	t.Parallel()
	outlastForgery(t, func(_ *network, liar *Replica, marked proof.Position) (forged []any) {
		end := liar.log.Marked().Index
		for after := marked.Index; after < end; after++ {
			forged = append(forged, &shardlog.Append{Term: marked.Term, AfterTerm: marked.Term, After: after, EntryTerm: marked.Term, Mark: end})
		}
		return forged
	})
}
