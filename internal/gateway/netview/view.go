// Package netview is what a gateway knows of the network: the rounds that it has verified (chain.go), what each
// node last said of itself (nodes.go), and whether it is in touch with the committee (touch.go) and the other sites (site.go).
//
// It starts no goroutine or timer. Its [Host] gives it the time and carries its messages.
package netview

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/beat"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/proof"
)

// View is what a gateway knows of the network. Its dispatchers share one, and it
// is safe for concurrent use.
type View struct {
	Chain *Chain
	Nodes *Nodes
	Judge *trust.Judge
	// Mirror says that there are no certifiers to ask. The replicas that a mirror plays answer only
	// when they are about current, and nothing confirms that. Set it before the view is used.
	Mirror bool

	round  time.Duration
	roster atomic.Pointer[roster.Roster] // as CatchUp last gave it
	host   Host
	log    *slog.Logger
}

// New returns a view that knows only the network's genesis.
func New(network *proof.Network, shape proof.Shape, host Host, log *slog.Logger) (*View, error) {
	v := &View{round: network.RoundLength, Nodes: &Nodes{clock: host, reports: map[string]*Report{}, shards: map[uint16]*ShardReports{}, beats: map[string]beat.Grid{}}, host: host, log: log}
	v.roster.Store(new(roster.Roster))
	v.Judge = trust.New(proof.NewShapedVerifier(network, shape), v.roster.Load)
	var err error
	v.Chain, err = newChain(network, v.Judge, host)
	if err != nil {
		return nil, err
	}
	return v, nil
}

// Handle takes the messages that announce a round or tell of a node, and ignores others.
// It returns whether the dispatchers should Reroute.
func (v *View) Handle(from roster.Node, m any) (news bool) {
	switch m := m.(type) {
	case *wire.Status:
		news = v.Nodes.report(from, *m)
		v.poll(from)
		return news
	case *wire.PollAnswer:
		v.Nodes.notePoll(from.Name, *m, v.Chain.Tip().Newest.Round())
		v.Nodes.noteBeats(from.Name, m, v.round)
		return from.Role == roster.Certifier || v.Mirror // a replica's answer can wait for the sweep
	case *wire.Flooded:
		v.Nodes.noteShare(from.Name, m.Share)
	case *wire.Disconnected:
		v.Nodes.lose(from.Name)
	case *wire.Certified:
		v.noteFailure(from, v.Chain.learn(m.Round))
	case *wire.LateVotes:
		v.noteFailure(from, v.Chain.takeLateVotes(m.Checkpoint))
	case *wire.Latest:
		v.Judge.Hear(from, m.ID, m.Handovers)
		v.Chain.followEpoch()
		v.noteFailure(from, v.Chain.learn(m.Round))
	}
	return true
}

// noteFailure logs a false round. One that only lacks the seats' word is left to CatchUp.
func (v *View) noteFailure(from roster.Node, err error) {
	early := errors.Is(err, proof.ErrUnknownEpoch) || errors.Is(err, trust.ErrUnconfirmed)
	if err != nil && !early {
		v.log.Warn("ignored a round that does not verify", "from", from.Name, "error", err)
	}
}

// CatchUp fetches the newest round if its announcement was missed, and whatever the judge
// lacks. The host calls it before any message, then a few times a second, and turn counts the calls.
func (v *View) CatchUp(nodes *roster.Roster, turn int) {
	v.roster.Store(nodes)
	if question := v.Judge.Ask(); question != nil {
		for _, certifier := range nodes.Certifiers() {
			v.host.Send(certifier.Name, question)
		}
	}
	tip := v.Chain.Tip()
	if ahead := v.Nodes.ahead(tip.CutRound()); len(ahead) > 0 {
		v.host.Send(ahead[turn%len(ahead)], &wire.LatestRequest{})
	} else if tip.Cut == nil {
		for _, certifier := range nodes.Certifiers() {
			v.host.Send(certifier.Name, &wire.LatestRequest{})
		}
	}
}

// Verify returns the round of a checkpoint that a node has sent, or nil if it does not verify.
func (v *View) Verify(from roster.Node, c proof.Checkpoint) *Round {
	r, err := v.Chain.Verify(c)
	v.noteFailure(from, err)
	return r
}
