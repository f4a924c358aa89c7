package node

import (
	"context"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/internal/shard"
)

// answerPatience is how long the loop may take over a question of the operator's.
const answerPatience = time.Second

// answer is the other end of gossip.Call and gossip.Consult.
func (n *node) answer(from roster.Node, request []byte) []byte {
	if q, ok := upgrade.QuestionIn(from, request); ok {
		return n.answerUpgrade(q)
	}
	if wire.AnyVersion(request) && from.Role != roster.Operator {
		return nil // a courier's, which has also come the usual way
	}
	if question, consulted := gossip.Question(from, request); consulted {
		return n.answerOperator(from, question)
	}
	return n.compareRosters(from, request)
}

// answerAnyVersion answers a program of another release, with only what every release reads alike.
func (n *node) answerAnyVersion(from roster.Node, request []byte) []byte {
	if q, ok := upgrade.QuestionIn(from, request); ok {
		return n.answerUpgrade(q)
	}
	if !wire.AnyVersion(request) {
		return n.swapRosters(from, request).Encode()
	}
	m, err := wire.Decode(from.Role, request, nil)
	l, isLooped := n.service.(*looped)
	switch {
	case err != nil:
	case from.Role == roster.Operator:
		return n.answerOperator(from, m)
	case isLooped:
		l.runner.Post(func() { n.deliver(from, m) })
	}
	return nil
}

func (n *node) answerOperator(from roster.Node, question any) []byte {
	l, ok := n.service.(*looped)
	if !ok {
		return gossip.EncodeAnswers(nil)
	}
	ctx, cancel := context.WithTimeout(context.Background(), answerPatience)
	defer cancel()
	if p, ok := question.(*wire.Petition); ok && n.folder.Self().Role != roster.Certifier {
		n.standAside(ctx, l, p.Request)
		return gossip.EncodeAnswers(nil)
	}
	return gossip.EncodeAnswers(l.consult(ctx, from, question))
}

// asideFor is how long a replica stays out of the lead for a change that may never be chosen.
const asideFor = 5 * time.Second

// standAside has a replica yield, if a request would remove it. Once the seats have installed that, its shard must wait for an election.
func (n *node) standAside(ctx context.Context, l *looped, r roster.Request) {
	if next, err := n.rosters.newest.Load().View.Next(n.folder.Network.ID, r); err != nil || n.folder.ListedIn(next.Roster) {
		return
	}
	l.stop(ctx)
	l.runner.Post(func() {
		l.runner.After(asideFor, func() {
			if replica, ok := l.gate.Logic().(leader); ok && !n.stopping.Load() {
				replica.Stay()
			}
		})
	})
}

// swapRosters takes a peer's chain if it leads further, and replies with this node's.
func (n *node) swapRosters(from roster.Node, request []byte) *gossip.Reply {
	shown, err := gossip.Shown(from, request)
	if err == nil {
		n.rosters.offer(from, shown, nil)
	}
	reply := &gossip.Reply{Chain: *n.rosters.newest.Load().shownTo(from.Role), Handovers: n.handovers()}
	if last := n.rosters.last.Load(); last != nil {
		reply.Chain = last.View.Chain
	}
	if from.Role == roster.MachineService {
		n.fitToMachine(reply, shown)
	}
	return reply
}

// compareRosters is swapRosters, and also tells the operator how the node stands.
func (n *node) compareRosters(from roster.Node, request []byte) []byte {
	reply := n.swapRosters(from, request)
	if from.Role == roster.Operator {
		ctx, cancel := context.WithTimeout(context.Background(), answerPatience)
		defer cancel()
		reply.Ready, _ = n.ready(ctx)
		reply.Consents = n.consents()
		if l, ok := n.service.(*looped); ok && n.folder.Self().Role.KeepsRounds() {
			reply.Latest, reply.Held = l.latest(ctx, from)
			reply.Log, reply.HasData = l.logReach(ctx), l.hasData(ctx) && n.inService()
		}
	}
	return reply.Encode()
}

// hasData is false for any node but a running replica or certifier.
func (l *looped) hasData(ctx context.Context) bool {
	has, _ := l.ask(ctx, func() bool {
		switch running := l.gate.Logic().(type) {
		case *shard.Replica:
			return running.HasData() && l.gate.Held() == ""
		case *certifier.Certifier:
			return running.CaughtUp() && l.gate.Held() == ""
		}
		return false
	})
	return has
}

// logReach is zero for any node but a running replica.
func (l *looped) logReach(ctx context.Context) gossip.LogReach {
	var reach gossip.LogReach
	isReplica, _ := l.ask(ctx, func() bool {
		replica, ok := l.gate.Logic().(*shard.Replica)
		if ok {
			reach.First, reach.Archived = replica.LogReach()
		}
		return ok
	})
	if !isReplica {
		return gossip.LogReach{}
	}
	return reach
}

// latest asks the logic, in the operator's name, for its newest certified round. It is nil if
// there is no answer. A node that is held back gives the round that it has stored.
func (l *looped) latest(ctx context.Context, operator roster.Node) (latest *wire.Latest, held bool) {
	var stored wire.Latest
	held, _ = l.ask(ctx, func() bool {
		gate, ok := l.gate.(*rollback.Gate)
		if ok {
			stored = gate.Newest()
		}
		return ok && (gate.Logic() == nil || gate.Held() != "")
	})
	if held {
		return &stored, true
	}
	replies := l.consult(ctx, operator, &wire.LatestRequest{})
	for _, reply := range replies {
		if m, ok := reply.(*wire.Latest); ok {
			latest = m
		}
	}
	return latest, false
}

// consult gives the logic a message in the operator's name, and waits for a reply. It
// returns that after any others, which came too late for the questions that they answer.
func (l *looped) consult(ctx context.Context, operator roster.Node, m any) []any {
	replies := l.takeReplies()
	running, _ := l.ask(ctx, func() bool {
		l.gate.Handle(operator, m)
		return l.gate.Logic() != nil
	})
	if _, announcement := m.(*wire.Certified); announcement || !running {
		return replies
	}
	select {
	case reply := <-l.toOperator:
		replies = append(replies, reply)
	case <-ctx.Done():
	}
	return append(replies, l.takeReplies()...)
}

// takeReplies empties toOperator.
func (l *looped) takeReplies() (messages []any) {
	for {
		select {
		case m := <-l.toOperator:
			messages = append(messages, m)
		default:
			return messages
		}
	}
}
