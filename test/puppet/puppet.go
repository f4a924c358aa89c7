// Package puppet is a gateway for tests of clients. It serves whatever history
// it is given, true or forged, and checks nothing.
package puppet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// History is a chain whose tree has not changed since round 2.
type History struct {
	*chaintest.Chain
	Tree  *chaintest.Tree
	Spend proof.Spend // bound in round 2
}

// NewHistory returns rounds 0 to 2 of one and the same network, in which one
// and the same state is bound to the payload with this name.
func NewHistory(payload string) *History {
	c := chaintest.New("puppet", proof.EmptyRoots(), 0)
	spend := proof.SignSpend(c.Network.ID, chaintest.Key("owner"), chaintest.Hash("voucher"), chaintest.Hash(payload))
	tree := chaintest.NewTree(proof.Standard, []proof.Leaf{{ID: spend.StateID(), Payload: spend.Payload(), Round: 2}})
	c.Idle()
	c.Add(tree.Roots(), 1)
	return &History{c, tree, spend}
}

// Wait adds idle rounds.
func (h *History) Wait(rounds int) *History {
	for range rounds {
		h.Idle()
	}
	return h
}

// Replace gives new keys to the first seats, one an epoch, with an idle round
// after each. Those seats sign every round. The network file lists the handovers.
func (h *History) Replace(seats int) *History {
	for seat := range seats {
		next := h.Keys
		next[seat] = chaintest.Key("successor", seat)
		handover, _ := h.HandOver(next).Handover()
		h.Network.Handovers = append(h.Network.Handovers, handover)
		h.Idle()
	}
	return h
}

// File returns the proof file of a state, as of the newest round.
func (h *History) File(id proof.Hash, spend *proof.Spend) *proof.File {
	return proof.NewVerifier(h.Network).StateFile(h.Latest().Checkpoint(), id, h.Tree.Prove(id), spend)
}

// Gateway serves a History.
type Gateway struct {
	keelstonev1connect.UnimplementedGatewayHandler
	// OnAudit, if set, serves audits.
	OnAudit func(context.Context, *pb.AuditRequest, *connect.ServerStream[pb.AuditResponse]) error
	// Cold makes its status that of a gateway which has heard of no round.
	Cold bool
	// Front, if set, stands before the handler.
	Front   func(http.Handler) http.Handler
	history atomic.Pointer[History]
}

// New returns a gateway that serves h.
func New(h *History) *Gateway {
	g := new(Gateway)
	g.Show(h)
	return g
}

// Show changes the history that later calls see.
func (g *Gateway) Show(h *History) { g.history.Store(h) }

// Serve answers on a listener until the test ends.
func (g *Gateway) Serve(t testing.TB, l net.Listener) {
	_, handler := keelstonev1connect.NewGatewayHandler(g)
	if g.Front != nil {
		handler = g.Front(handler)
	}
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(l) //nolint:errcheck // a gateway that does not serve fails its test
	t.Cleanup(func() { _ = server.Close() })
}

// DialFunc is the type of client.Options.Dial.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// InMemory serves gateways with no socket, and so on a simulated clock too.
func InMemory(t testing.TB, gateways ...*Gateway) (urls []string, dial DialFunc) {
	listeners := map[string]*gatewaytest.Listener{}
	for i, g := range gateways {
		address := fmt.Sprintf("127.0.0.1:%d", i+1)
		listeners[address] = gatewaytest.NewListener("127.0.0.1")
		g.Serve(t, listeners[address])
		urls = append(urls, "http://"+address)
	}
	return urls, func(ctx context.Context, _, address string) (net.Conn, error) {
		return listeners[address].Dial(ctx, "127.0.0.1")
	}
}

var errNoRound = connect.NewError(connect.CodeNotFound, errors.New("no such round"))

func (g *Gateway) answer(id proof.Hash) *pb.Answer {
	h := g.history.Load()
	return &pb.Answer{Outcome: pb.Outcome_OUTCOME_PROOF, Checkpoint: h.Latest().Checkpoint().Append(nil), Proof: h.Tree.Prove(id)}
}

// Spend answers as if the spend were of the history's state.
func (g *Gateway) Spend(context.Context, *pb.SpendRequest) (*pb.Answer, error) {
	return g.answer(g.history.Load().Spend.StateID()), nil
}

// Lookup answers as of the newest round.
func (g *Gateway) Lookup(_ context.Context, r *pb.LookupRequest) (*pb.Answer, error) {
	id, err := proof.ParseHash(r.StateId)
	a := g.answer(id)
	a.Confirmation, a.NoncePath = g.history.Load().confirm(r.Nonce)
	return a, err
}

// confirm has the history's committee confirm its newest round, if there is a nonce.
func (h *History) confirm(text string) (confirmation, path []byte) {
	var nonce proof.Nonce
	if nonce.UnmarshalText([]byte(text)) != nil {
		return nil, nil
	}
	tree := proof.NewNonceTree([]proof.Nonce{nonce})
	return h.Keys.Confirm(h.Latest().Header, tree.Root()).Append(nil), tree.Path(0)
}

// Prove implements the API.
func (g *Gateway) Prove(_ context.Context, r *pb.ProveRequest) (*pb.ProveResponse, error) {
	h := g.history.Load()
	bundle := proof.NewVerifier(h.Network).Bundle(h.Latest().Checkpoint(), nil)
	for _, text := range r.StateIds {
		id, err := proof.ParseHash(text)
		if err != nil {
			return nil, err
		}
		bundle.States = append(bundle.States, proof.ProvedState{ID: id, Proof: h.Tree.Prove(id)})
	}
	encoded, err := bundle.Encode()
	confirmation, path := h.confirm(r.Nonce)
	return &pb.ProveResponse{Bundle: encoded, Confirmation: confirmation, NoncePath: path}, err
}

// Status has only the newest round.
func (g *Gateway) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	if g.Cold {
		return &pb.StatusResponse{Latest: pb.EncodeRound(g.history.Load().Rounds[0].Checkpoint()), Paused: true}, nil
	}
	return &pb.StatusResponse{Latest: pb.EncodeRound(g.history.Load().Latest().Checkpoint())}, nil
}

// GetRound implements the API.
func (g *Gateway) GetRound(_ context.Context, r *pb.GetRoundRequest) (*pb.Round, error) {
	h := g.history.Load()
	if r.Round == nil {
		return pb.EncodeRound(h.Latest().Checkpoint()), nil
	}
	if *r.Round >= uint64(len(h.Rounds)) {
		return nil, errNoRound
	}
	return pb.EncodeRound(h.Rounds[*r.Round].Checkpoint()), nil
}

// WatchRounds sends the rounds that there are, and falls silent.
func (g *Gateway) WatchRounds(ctx context.Context, r *pb.WatchRoundsRequest, stream *connect.ServerStream[pb.Round]) error {
	h := g.history.Load()
	for number := r.GetFrom(); number < uint64(len(h.Rounds)); number++ {
		if err := stream.Send(pb.EncodeRound(h.Rounds[number].Checkpoint())); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

// GetHandovers sends them all.
func (g *Gateway) GetHandovers(context.Context, *pb.GetHandoversRequest) (*pb.GetHandoversResponse, error) {
	response := new(pb.GetHandoversResponse)
	for _, handover := range g.history.Load().Network.Handovers {
		response.Handovers = append(response.Handovers, handover.Append(nil))
	}
	return response, nil
}

// Consistency implements the API.
func (g *Gateway) Consistency(_ context.Context, r *pb.ConsistencyRequest) (*pb.ConsistencyResponse, error) {
	h := g.history.Load()
	if r.To >= uint64(len(h.Rounds)) {
		return nil, errNoRound
	}
	return &pb.ConsistencyResponse{Proof: h.Consistency(r.From, r.To).Append(nil)}, nil
}

// Audit calls OnAudit.
func (g *Gateway) Audit(ctx context.Context, r *pb.AuditRequest, stream *connect.ServerStream[pb.AuditResponse]) error {
	if g.OnAudit == nil {
		return g.UnimplementedGatewayHandler.Audit(ctx, r, stream)
	}
	return g.OnAudit(ctx, r, stream)
}
