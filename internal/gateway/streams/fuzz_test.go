package streams

import (
	"cmp"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/access/accesstest"
	"keelstone.example/keelstone/internal/gateway/ancestry"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/internal/sys/runqueue"
	"keelstone.example/keelstone/proof"
)

// oneMessage is a client that sends one message and then closes its side.
type oneMessage struct{ message pb.Batch }

func (c *oneMessage) receive(to *session) error {
	return cmp.Or(to.takeMessage(c.message, clock.Now()), io.EOF)
}
func (c *oneMessage) send(pb.Batch) error    { return nil }
func (c *oneMessage) prepare(*runqueue.Task) {}
func (c *oneMessage) abort()                 {}

// noNodes is the host of a gateway that reaches nobody.
type noNodes struct{}

func (noNodes) Send(string, any)       {}
func (noNodes) Now() time.Time         { return time.Now() }
func (noNodes) Elapsed() clock.Instant { return clock.Now() }

// FuzzExchange gives a stream any message, and its requests any answers. Each
// request must end up answered once, or still pending.
func FuzzExchange(f *testing.F) {
	rounds := chaintest.New("fuzz", proof.EmptyRoots(), 0)
	spend := proof.SignSpend(rounds.Network.ID, chaintest.Key(1), proof.Hash{}, proof.Hash{})
	answers := wire.AppendAnswer(nil, 1<<32|1<<24, wire.Accepted, wire.AcceptedBody(proof.Position{Index: 1}, 10))
	for _, tag := range []uint64{1 << 32, 1<<32 | 1<<24, 2<<32 | 1<<24 | 1} { // a probe, the spend's first try, and the lookup's
		for kind := wire.Unknown; kind >= wire.Accepted; kind-- {
			answers = wire.AppendAnswer(answers, tag, kind, wire.AcceptedBody(proof.Position{Index: 1}, 10))
		}
	}
	f.Add([]byte(pb.Batch{}.Append(&pb.StreamRequest{Tag: 1, Spend: spend[:]}).Append(&pb.StreamRequest{StateId: spend[:32]})), answers)
	known, err := dispatch.NewView(rounds.Network, proof.Standard, noNodes{}, nil)
	if err != nil {
		f.Fatal(err)
	}
	from := accesstest.StreamToken(f, access.Token{Rate: 1e7})
	exchange := func(t *testing.T, message, answers []byte) {
		in := intake.New(intake.Config{View: known, RoundLength: rounds.Network.RoundLength, Cores: 1})
		go in.Run(t.Context())
		s := New(in, ancestry.New(rounds.Network, known.Chain, nil), dispatch.TimingFor(rounds.Network.RoundLength)).newSession(&oneMessage{message}, new(conns.Conn), from)
		defer s.retire()
		readErr := s.carrier.receive(s)
		time.Sleep(5 * time.Millisecond) // the dispatcher gathers a batch first
		in.Post(known.Check(roster.Node{}, &wire.Answers{Checkpoint: &proof.Checkpoint{Header: rounds.Network.Genesis}, Bulk: wire.Bulk{Data: answers}}))
		synctest.Wait()

		finals := in.Pending()
		if owed := int(s.owed.Load()); owed != finals {
			t.Fatalf("%d requests are pending, and %d owed", finals, owed)
		}
		for _, chunk := range s.chunks {
			var response pb.ExchangeResponse
			if err := proto.Unmarshal(chunk, &response); err != nil {
				t.Fatal(err)
			}
			for _, a := range response.Answers {
				if a.Outcome != pb.Outcome_OUTCOME_ACCEPTED {
					finals++
				}
			}
		}
		var request pb.ExchangeRequest
		if readErr == io.EOF && proto.Unmarshal(message, &request) == nil && finals != len(request.Requests) { //nolint:errorlint // it is never wrapped
			t.Fatalf("%d requests, and %d answered or pending", len(request.Requests), finals)
		}
	}
	f.Fuzz(func(t *testing.T, message, answers []byte) {
		synctest.Test(t, func(t *testing.T) { exchange(t, message, answers) })
	})
}
