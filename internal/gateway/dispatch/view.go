package dispatch

import (
	"log/slog"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/gateway/fresh"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// View is all that a gateway's dispatchers share. It is safe for concurrent use.
type View struct {
	*netview.View
	// Full is set by the host while it has no room for some spends.
	Full atomic.Bool

	polls   *fresh.Polls
	carried carriedProofs
	tallies tallies

	// Crowded is set while the gateway refuses requests, or phones wait for their turn.
	Crowded atomic.Bool

	refusedAt      [proof.Subtrees]atomic.Int64 // an Instant: see ShardsRefuse
	swampedAt      atomic.Int64                 // likewise
	promptAt       atomic.Int64                 // an Instant: see Stuck
	answeringUntil atomic.Int64                 // an Instant, inquiryWait after any dispatcher last had an inquiry answered
	carryingUntil  atomic.Int64                 // an Instant, expiryWait after a seat last sent many proofs that were wanted

	network proof.Hash
	host    netview.Host
	shape   proof.Shape
	round   time.Duration
	// carriedRounds is how long the seats can prove a spend's outcome, from its logging.
	carriedRounds uint64
}

// NewView returns a view that knows only the network's genesis.
func NewView(network *proof.Network, shape proof.Shape, host netview.Host, log *slog.Logger) (*View, error) {
	known, err := netview.New(network, shape, host, log)
	if err != nil {
		return nil, err
	}
	v := &View{View: known, polls: fresh.New(network.ID, known, host), network: network.ID, host: host, shape: shape, round: network.RoundLength}
	v.carried.helpers, v.carried.summits, v.tallies.byTag = map[uint16]ballot.Seats{}, map[uint64]*summit{}, map[uint64]*tally{}
	v.carriedRounds = wire.CarriedRounds(network)
	v.carried.age()
	v.carryingUntil.Store(int64(host.Elapsed()))
	return v, nil
}

// Handle takes the messages that announce a round, tell of a node, answer a poll or a trace, or bring
// the seats' proofs, and ignores others. It returns whether the dispatchers should Reroute.
func (v *View) Handle(from roster.Node, m any) (news bool) {
	news = v.View.Handle(from, m)
	switch m := m.(type) {
	case *wire.PollAnswer:
		if !m.Root.IsZero() {
			return v.polls.Take(from, m)
		}
	case *wire.Carried:
		v.takeCarried(from, m)
	case *wire.Traced:
		return v.tallies.take(from, m)
	}
	return news
}

// CatchUp is [netview.View.CatchUp], and also drops old carried proofs.
func (v *View) CatchUp(nodes *roster.Roster, turn int) {
	v.View.CatchUp(nodes, turn)
	v.carried.forgetOld(v.Chain.Tip().CutRound(), v.carriedRounds)
}
