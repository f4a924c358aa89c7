package prove

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/proof"
)

// A follower learns that an entry is marked after its client does, and a replica that is cut off may
// never learn it. So before a replica says that an unspent state is not pending, it asks the seats how
// far its shard has accepted spends, and waits until it has read that far. Five seats note each mark, so
// any five that name nothing beyond the replica's tail will do, and one that names too much is left out.
//
// That needs no leader. If the rest of the log is lost with most of the replicas, the wait ends
// once rounds have passed the last deadline there. A state that is spent or pending waits for none of this.

const (
	// surveyEvery is the least time between two surveys. The lookups that come meanwhile share the next.
	surveyEvery = 20 * time.Millisecond
	// A survey fails if five seats have not answered within answerWait, or the tail has not reached
	// their marks within markWait. Those are marked only once a slow disk or an election allows.
	answerWait, markWait = time.Second, 4 * time.Second
)

type surveys struct {
	next   []answer.Ask // that wait for one to be sent
	nextAt time.Duration
	sent   []*survey // oldest first
}

type survey struct {
	nonce   uint64
	at      time.Duration
	asks    []answer.Ask
	extents [roster.Seats]*fence.Extent
}

// awaitSurvey keeps lookups of unspent states for the next survey.
func (p *Prover) awaitSurvey(asks ...answer.Ask) {
	s := &p.surveys
	if len(s.next) == 0 && len(asks) > 0 {
		p.ledger.After(max(s.nextAt-p.env.Elapsed(), 0), p.sendSurvey)
	}
	s.next, p.lookups = append(s.next, asks...), p.lookups+len(asks)
}

func (p *Prover) sendSurvey() {
	s, now := &p.surveys, p.env.Elapsed()
	sent := &survey{nonce: p.env.Rand().Uint64(), at: now, asks: s.next}
	s.next, s.nextAt, s.sent = nil, now+surveyEvery, append(s.sent, sent)
	loop.Broadcast(p.env, p.env.Roster().Certifiers(), &fence.Survey{Nonce: sent.nonce})
}

// TakeExtent takes a seat's answer to a survey.
func (p *Prover) TakeExtent(from roster.Node, m *fence.Extent) {
	for _, s := range p.surveys.sent {
		if s.nonce == m.Nonce && s.extents[from.Index] == nil {
			s.extents[from.Index] = m
			p.ReviewSurveys()
			return
		}
	}
}

// ReviewSurveys answers the lookups whose surveys the ledger has reached, and sends back those whose surveys have failed.
func (p *Prover) ReviewSurveys() {
	if len(p.surveys.sent) == 0 || !p.ledger.Loaded() {
		return
	}
	// Until a split is certified, the new shard's states are spent in the old one's log.
	self, _ := p.env.Roster().Node(p.env.Name)
	_, born := p.ledger.Applied().Cut.Of(self.Shard)
	var sure []answer.Ask
	p.surveys.sent = slices.DeleteFunc(p.surveys.sent, func(s *survey) bool {
		heard, reached := s.count(p.ledger.End(), p.ledger.Round())
		switch waited := p.env.Elapsed() - s.at; {
		case reached >= proof.Quorum && born:
			sure = append(sure, s.asks...)
		case waited > markWait, waited > answerWait && heard < proof.Quorum:
			p.refuseUnsure(s.asks)
		default:
			return false
		}
		return true
	})
	if len(sure) == 0 {
		return
	}
	p.pending.follow(p.ledger.Tail())
	view := p.ledger.View()
	for i := range sure {
		sure[i].Unsure, sure[i].Pending = false, p.pending.has(sure[i].ID, view)
	}
	p.prove(sure, func() { p.lookups -= len(sure) })
}

// count returns how many seats have answered, and how many of those know of no undecided spend beyond an index, as of a round.
func (s *survey) count(index, round uint64) (heard, reached int) {
	for _, e := range s.extents {
		if e == nil {
			continue
		}
		heard++
		if e.Index <= index || e.LastDue <= round {
			reached++
		}
	}
	return heard, reached
}

func (p *Prover) refuseUnsure(asks []answer.Ask) {
	out := p.cfg.Outlet.Replies()
	for _, a := range asks {
		out.Refuse(a.Origin, wire.Unsure)
	}
	out.Send()
	p.lookups -= len(asks)
}
