package gateway

import (
	"context"
	"crypto/tls"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/ancestry"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/datagramserver"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/internal/sys/prefetch"
	"keelstone.example/keelstone/internal/sys/udp"
	"keelstone.example/keelstone/proof"
)

// ServeDatagrams takes sealed requests from conn until Shutdown, and then returns nil.
// It does not wait for their answers: a phone that hears nothing asks another gateway.
func (g *Gateway) ServeDatagrams(conn udp.Conn) error {
	g.background.Add(1)
	defer g.background.Done()
	if !conn.Address().Addr().IsLoopback() {
		g.access.GoPublic()
	}
	server := datagramserver.New(fault.Datagrams(conn), datagramBackend{g}, g.room, g.config.Network, g.config.Log)
	server.Unwanted = g.intake.UnwantedByKind
	g.datagrams.Store(server)
	return server.Serve(g.closing)
}

type datagramBackend struct{ *Gateway }

func (b datagramBackend) Certificate() *tls.Certificate   { return b.keyPair.Certificate() }
func (b datagramBackend) Greets(called bool) (bool, bool) { return b.intake.AdmitsHello(called) }
func (b datagramBackend) Repeated()                       { b.intake.NoteRepeat() }
func (b datagramBackend) Strained() bool                  { return b.intake.Strained() }
func (b datagramBackend) Unfit() bool                     { return b.wasUnfit.Load() }

func (b datagramBackend) Submit(requests []datagramserver.Request) {
	visitors := make([]access.Visitor, len(requests))
	for i, r := range requests {
		visitors[i] = access.Visitor{Token: r.Token, Address: r.From}
	}
	b.access.IdentifyAll(visitors)
	for i, r := range requests {
		b.submit(visitors[i].Caller, visitors[i].Refusal, r)
	}
}

func (b datagramBackend) submit(from *access.Caller, why *pb.Failure, r datagramserver.Request) {
	o := dispatch.Order{Prompt: r.Asked.Tag == datagram.Prompt}
	var admitted bool
	if why == nil {
		why = intake.ParseOrder(r.Asked, &o)
	}
	o.Called = why == nil && !o.Lookup && from.MaySpend() && b.room.Enter(r.ID)
	if o.Called {
		r.To.Called()
	}
	if why != nil {
		intake.CountRefusal(why, len(r.Asked.StateId) > 0)
	} else {
		admitted, why = b.intake.Submit(from, admission.Connection{Datagram: true}, &o, datagramSink{from, r.To, r.Asked.HeldRound, b.reads.Ancestry})
	}
	if why != nil {
		r.To.Deliver(dispatch.Refused(why))
	}
	if admitted {
		b.reads.Ancestry.Prepare(r.Asked.HeldRound)
	}
	// A sender chooses its own trips and repeats, so a stranger's say nothing of the link.
	if !admitted || r.Trip == 0 || from.Anonymous() && !from.MaySpend() {
		return
	}
	sender := admission.Sender{Caller: &from.Account, Worth: from.Worth()}
	if !from.MayFlood() { // or it may be a load test from one machine
		sender.Address = r.From
	}
	if b.intake.NoteTrip(sender, r.Trip) {
		r.To.Taken()
	}
}

type datagramSink struct {
	from     *access.Caller
	to       *datagramserver.Exchange
	held     uint64
	ancestry *ancestry.Table
}

func (s datagramSink) Deliver(_ uint64, r dispatch.Reply, _ clock.Instant, _ time.Duration) {
	s.from.Note(r)
	hash, fetched := s.ancestry.Hash(s.held, r.Evidence)
	if fetched == nil {
		s.to.DeliverLinked(r, hash)
		return
	}
	go func() { s.to.DeliverLinked(r, s.ancestry.Await(context.Background(), s.held, r.Evidence)) }()
}

func (s datagramSink) Prefetch(int) {
	prefetch.Of(s.to)
	prefetch.Of(s.from)
}

// Gone is never true: a phone does not say when it leaves, and its exchange must end in an answer.
func (s datagramSink) Gone() bool { return false }

func (s datagramSink) Withhold(id proof.Hash, stateProof []byte, _ clock.Instant) *pb.Failure {
	return s.from.Withhold(id, stateProof)
}
