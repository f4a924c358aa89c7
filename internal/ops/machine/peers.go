package machine

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/joining"
)

const (
	// askEvery is how often the service asks one node for a roster that no seat has announced to it, and one machine for tokens.
	askEvery = 2 * time.Second
	// fetchEvery bounds the calls that the seats can have it make.
	fetchEvery = 50 * time.Millisecond
	// startPatience is how long the nodes' start may wait for news. In a full stop nobody has any.
	startPatience = time.Second
)

// peers is the service's end of the transport.
type peers struct {
	*service
	name      string // the machine's
	transport *transport.Transport
	wanted    chan roster.Node // a seat that has announced a roster
}

func newPeers(s *service, own *joining.Folder, listen func(string) (net.Listener, error)) (*peers, error) {
	f := s.rosters.folder()
	p := &peers{service: s, name: own.Name, wanted: make(chan roster.Node, 1)}
	listener, err := listen(f.Listen)
	if err != nil {
		return nil, err
	}
	p.transport, err = transport.New(transport.Config{Name: f.Name, Key: own.Key, Network: f.Network.ID, Roster: s.rosters.current, Log: s.log})
	if err != nil {
		listener.Close()
		return nil, err
	}
	p.transport.Listen(listener, transport.Receiver{Deliver: p.handle, Exchange: p.answer, ExchangeAcross: p.answer})
	return p, nil
}

func (p *peers) handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.MachineQuery:
		if report := p.report(); report != nil {
			p.transport.Send(from.Name, report)
		}
	case *wire.Counted:
		if p.rosters.offer(&m.Chain, nil) {
			select {
			case p.wanted <- from:
			default:
			}
		}
	}
}

// answer is the other end of gossip.Call and gossip.Consult.
func (p *peers) answer(from roster.Node, request []byte) []byte {
	var answers []any
	switch m, _ := wire.Decode(from.Role, request, nil); m := m.(type) {
	case *wire.MachineQuery:
		if report := p.report(); report != nil {
			answers = append(answers, report)
		}
	case *wire.MachineSupply:
		if stock := p.supplies.receive(from, m); stock != nil {
			answers = append(answers, stock)
		}
	case nil:
		if shown, err := gossip.Shown(from, request); err == nil {
			p.rosters.offer(shown, nil)
		}
		return (&gossip.Reply{Chain: p.rosters.folder().View.Bare()}).Encode()
	}
	return gossip.EncodeAnswers(answers)
}

// ask takes a node's chain if that leads further.
func (p *peers) ask(ctx context.Context, n roster.Node) *gossip.Reply {
	reply, err := gossip.Call(ctx, p.transport, n, new(p.rosters.folder().View.Bare()))
	if err != nil {
		return nil
	}
	p.rosters.offer(&reply.Chain, reply.Handovers)
	return reply
}

// hasData reports whether a replica says that it has caught up.
func (p *peers) hasData(ctx context.Context, n roster.Node) bool {
	reply := p.ask(ctx, n)
	return reply != nil && reply.HasData
}

// catchUp learns what has changed while the machine was down, so that it starts no node that has been replaced,
// and no gateway on tokens that have been revoked. Those would do no lasting harm, so it does not wait long.
func (p *peers) catchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	var calls sync.WaitGroup
	for _, seat := range p.rosters.current().Certifiers() {
		calls.Go(func() { p.ask(ctx, seat) })
	}
	for _, fellow := range p.fellows() {
		calls.Go(func() { p.askForTokens(ctx, fellow) })
	}
	calls.Wait()
}

// follow keeps up with the rosters until ctx ends. A node that stalls a call holds up no other.
func (p *peers) follow(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ticks := time.Tick(askEvery); ; time.Sleep(fetchEvery) {
		var n roster.Node
		select {
		case n = <-p.wanted:
		case <-ticks:
			n = anyOf(p.rosters.current().Servers())
		case <-ctx.Done():
			return
		}
		calls.Go(func() { p.ask(ctx, n) })
	}
}

// fellows lists the services of the other machines that run gateways, if this one does.
func (p *peers) fellows() (fellows []roster.Node) {
	r := p.rosters.current()
	if !runsGateways(r, p.name) {
		return nil
	}
	for _, m := range r.Machines {
		if m.Name != p.name && runsGateways(r, m.Name) {
			fellows = append(fellows, m.Service())
		}
	}
	return fellows
}

func runsGateways(r *roster.Roster, machine string) bool {
	return slices.ContainsFunc(r.ServingGateways(), func(n roster.Node) bool { return n.On == machine })
}

// shareTokens gets the tokens that the operator could not bring to this machine itself.
func (p *peers) shareTokens(ctx context.Context) {
	for range loop.Ticks(ctx, askEvery) {
		if fellows := p.fellows(); len(fellows) > 0 {
			p.askForTokens(ctx, anyOf(fellows))
		}
	}
}

func (p *peers) askForTokens(ctx context.Context, fellow roster.Node) {
	ctx, cancel := context.WithTimeout(ctx, 5*askEvery)
	defer cancel()
	answers, _ := gossip.Consult(ctx, p.transport, fellow, &wire.MachineSupply{Has: p.supplies.tokens.Load().Signatures()}) // it is repeated
	for _, m := range answers {
		if stock, ok := m.(*wire.MachineStock); ok {
			p.supplies.takeTokens(stock.Tokens)
		}
	}
}

func anyOf[T any](all []T) T { return all[rand.IntN(len(all))] }
