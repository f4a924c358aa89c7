package dispatch

import (
	"errors"
	"log/slog"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// View is what a gateway knows of the network. Its dispatchers share one, and it
// is safe for concurrent use.
type View struct {
	Chain *Chain
	Nodes *Nodes

	host Host
	log  *slog.Logger
}

// NewView returns a view that knows only the network's genesis.
func NewView(network *proof.Network, shape proof.Shape, host Host, log *slog.Logger) (*View, error) {
	chain, err := newChain(network, proof.NewShapedVerifier(network, shape), host)
	if err != nil {
		return nil, err
	}
	return &View{Chain: chain, Nodes: &Nodes{clock: host, reports: map[string]*Report{}}, host: host, log: log}, nil
}

// Handle takes the messages that announce a round or tell of a node, and ignores others.
func (v *View) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Status:
		v.Nodes.report(from, *m)
	case *wire.Disconnected:
		v.Nodes.lose(from.Name)
	case *wire.Certified:
		v.noteFailure(from, v.Chain.learn(m.Round, nil))
	case *wire.LateVotes:
		v.noteFailure(from, v.Chain.takeLateVotes(m.Checkpoint))
	case *wire.Latest:
		v.noteFailure(from, v.Chain.learn(m.Round, m.Handovers))
	}
}

// noteFailure deals with a round that did not verify, if err is not nil.
func (v *View) noteFailure(from roster.Node, err error) {
	if errors.Is(err, proof.ErrUnknownEpoch) {
		v.host.Send(from.Name, &wire.LatestRequest{})
	} else if err != nil {
		v.log.Warn("ignored a round that does not verify", "from", from.Name, "error", err)
	}
}

// CatchUp fetches the newest round if its announcement was missed. The host calls
// it a few times a second, and turn counts the calls.
func (v *View) CatchUp(nodes *roster.Roster, turn int) {
	tip := v.Chain.Tip()
	if ahead := v.Nodes.ahead(tip.CutRound()); len(ahead) > 0 {
		v.host.Send(ahead[turn%len(ahead)], &wire.LatestRequest{})
	} else if tip.Cut == nil {
		for _, certifier := range nodes.Certifiers() {
			v.host.Send(certifier.Name, &wire.LatestRequest{})
		}
	}
}

// Batch is a wire.Answers with its checkpoint verified.
type Batch struct {
	shard    uint16
	data     []byte
	evidence *Round
}

// Check verifies the checkpoint of some answers, and keeps their bytes. If it does
// not verify, their proofs count as lost, and are asked for again.
func (v *View) Check(from roster.Node, m *wire.Answers) Batch {
	b := Batch{shard: from.Shard, data: m.Data}
	if m.Checkpoint != nil {
		var err error
		b.evidence, err = v.Chain.Verify(*m.Checkpoint)
		v.noteFailure(from, err)
	}
	return b
}

// Addressees reports, by their numbers, which dispatchers have an answer in b.
func (b Batch) Addressees() (named [MaxDispatchers]bool) {
	for a, rest, err := wire.NextAnswer(b.data); err == nil; a, rest, err = wire.NextAnswer(rest) {
		named[tableOf(a.Tag)] = true
	}
	return named
}
