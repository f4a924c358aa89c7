package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// fillStashes has a shard reach its limit at every seat, with receipts that only later rounds free.
func (n *network) fillStashes(shard uint16, limit int) {
	const each = 1 << 16
	for i := range uint64(limit / each / 16) {
		entry := wire.EntryReceipts{Deadline: n.round + wire.DeadlineRounds, Data: make([]byte, each)}
		entry.Position.Index = 1<<40 + i
		loop.Broadcast(n.Node(n.leader(shard)).Env, n.Roster.Certifiers(), &wire.Receipts{Deposit: i, Bulk: wire.Bulk{Data: entry.Append(nil)}})
		n.Run(time.Millisecond)
	}
}

// backlogInAFailure returns spends of shard 1 that are accepted while no round gets votes. They are enough for a plan of several steps.
func (n *network) backlogInAFailure() (backlog []*request) {
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	for range 10 {
		backlog = append(backlog, n.offer(n.freshIn(1, 500)...)...)
		n.Run(100 * time.Millisecond)
	}
	n.await("they are accepted", backlog, accepted)
	return backlog
}

func TestABacklogIsCertifiedThoughTheSeatsAreFullWhenAFailureEnds(t *testing.T) {
	t.Parallel()
	const limit = 64 << 20
	for name, fail := range map[string]func(*network, []*request){
		"after 30 s": func(n *network, _ []*request) {
			n.fillStashes(1, limit)
			n.Run(30 * time.Second)
		},
		"under a new leader": func(n *network, _ []*request) {
			n.fillStashes(1, limit)
			n.Node(n.leader(1)).Kill()
			n.Run(15 * time.Second)
		},
		"with an ordinary slice under way, in the backlog's last round": func(n *network, backlog []*request) {
			votesLost := n.Hook
			n.Hook = func(p *simloop.Packet) {
				if _, p.Drop = p.Message.(*wire.SlicePart); !p.Drop && votesLost != nil {
					votesLost(p)
				}
			}
			n.Run(6 * time.Second) // in which a new ballot drops the slices that have their attestations
			votesLost = nil
			n.until("a round is held", func() bool { return n.round+1 == backlog[0].deadline })
			n.Run(time.Second)
			n.fillStashes(1, limit)
			n.Hook = nil
			if n.Run(4 * time.Second); n.round < backlog[0].deadline {
				n.t.Error("the leader waits for the rounds to count as stopped before it makes a plan")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2)
			for _, listed := range n.Roster.Certifiers() {
				node := n.Node(listed.Name)
				node.Boot = func(env loop.Env) (loop.Handler, error) {
					return certifier.Start(env, certifier.Config{Check: check.Config{Workers: 2, StashBytes: limit}})
				}
				node.Kill()
				node.Restart()
				n.Run(time.Second)
			}
			n.certify(2, 1)
			backlog := n.backlogInAFailure()
			fail(n, backlog)
			n.Hook = nil
			n.Run(10 * time.Second)
			for some := range slices.Chunk(backlog, 500) {
				for _, q := range n.expect(wire.Proof, n.lookup(n.leader(1), some)) {
					if !q.answer.Spent {
						t.Fatalf("an accepted spend is not certified in round %d", n.round)
					}
				}
			}
		})
	}
}
