package ledger

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// minHintedRound is the fewest leaves for which a hint is worth waiting.
const minHintedRound = 4096

// hints are the buckets that a peer read to build a round. The replica that
// serves clients passes them on a quarter of a round after the certificate. The
// others then replay the round without reading their disks, and outside the
// moment when clients wait for proofs.
type hints struct {
	round    uint64 // the newest that one has come for
	checking bool
}

func (l *Ledger) shareHint(o *Overlay) {
	peers := roster.Except(l.env.Roster().Replicas(l.cfg.Shard), l.env.Name)
	if l.cfg.Host.Urgency() != Critical || len(o.Leaves()) < minHintedRound || len(peers) == 0 {
		return
	}
	l.After(l.env.Network.RoundLength/4, func() {
		l.Run(func() error {
			loop.Broadcast(l.env, peers, &wire.Buckets{Round: o.Round(), Bulk: wire.Bulk{Data: o.Opened()}})
			return nil
		}, func(error) {})
	})
}

// TakeHint takes a peer's buckets for the next round. The tree checks them.
func (l *Ledger) TakeHint(from roster.Node, m *wire.Buckets) {
	usable := from.Shard == l.cfg.Shard && l.Loaded() && m.Round == l.Round()+1
	if !usable || l.hints.checking {
		return
	}
	l.hints.checking = true
	l.runAndAdvance(func() error {
		l.tree.Offer(m.Data)
		return nil
	}, func(error) bool {
		l.hints = hints{round: m.Round}
		return true
	})
}

// awaitsHint reports whether the next round is best not replayed before its hint has come.
func (l *Ledger) awaitsHint() bool {
	number, span := l.next.Header.Round, l.SpanIn(l.next)
	newest := number >= l.cfg.Rounds.Number()
	canWait := newest && l.cfg.Host.Urgency() == Relaxed
	hasCome := l.hints.round >= number
	if !canWait || hasCome || span.Index > l.End() {
		return false
	}
	spends := 0
	for _, e := range l.Between(l.Span().Index, span.Index) {
		spends += len(e.Leaves)
	}
	expected := l.hints.checking || l.cfg.Rounds.Age() < l.env.Network.RoundLength/2
	return spends >= minHintedRound && expected
}
