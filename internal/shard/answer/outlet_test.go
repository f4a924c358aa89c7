package answer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// queues is a loop whose messages wait until the test writes them.
type queues struct {
	loop.Loop
	sent []*wire.Answers
}

func (q *queues) Elapsed() time.Duration { return time.Hour }
func (q *queues) Send(_ string, m any)   { q.sent = append(q.sent, m.(*wire.Answers)) }

// load has a gateway take one message, and leaves so many bytes queued for it.
func load(o *Outlet, q *queues, gateway uint16, bytes int) {
	first, out, body := len(q.sent), o.Replies(), make([]byte, 1<<15)
	for range (bytes + chunkSize) / len(body) {
		out.Add(Origin{Gateway: gateway}, wire.Bound, body)
	}
	out.Send()
	q.sent[first].Sent()
}

func TestProofsWaitForMostGatewaysButNotForASlowFew(t *testing.T) {
	for _, test := range []struct {
		queued []int // for each gateway in use, of five
		want   bool
	}{
		{[]int{maxUnsent}, true},
		{[]int{maxUnsent, maxUnsent, 0}, true},
		{[]int{maxUnsent, 0}, false},
		{[]int{maxUnsent / 2}, false},
	} {
		q := &queues{}
		o := NewOutlet(q)
		for gateway, bytes := range test.queued {
			load(o, q, uint16(gateway), bytes)
		}
		if o.Congested(5) != test.want {
			t.Errorf("with %v queued, congested is not %v", test.queued, test.want)
		}
	}
}

func TestAGatewayThatIsFarBehindIsLeftToFetchItsProofs(t *testing.T) {
	q := &queues{}
	o := NewOutlet(q)
	load(o, q, 0, maxQueued)
	out := o.Replies()
	if _, err := out.Prove(ledger.View{Span: ledger.Span{Last: 255}}, Ask{Purpose: Logged}, nil); err != nil {
		t.Fatal(err)
	}
	out.Send()
	if a, _, err := wire.NextAnswer(q.sent[len(q.sent)-1].Data); err != nil || a.Kind != wire.Unknown {
		t.Fatalf("got %+v, %v", a, err)
	}
}
