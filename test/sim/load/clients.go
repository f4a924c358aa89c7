package load

import (
	"cmp"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	requests "keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

const (
	clientTimeout = 15 * time.Second
	toGateway     = 200 * time.Microsecond
)

// kind is what a request is for.
type kind int

const (
	newSpend  kind = iota
	question       // a poll for a spend that has been accepted, or that spend again
	oldLookup      // of a state that was spent long ago
	replay         // a spend that was certified before
	forgery
	crafted      // a true spend, whose ID was ground to share a prefix with others
	newLookup    // of a state that is unspent
	heavySpend   // a true spend of a caller who sends far more than others
	patientSpend // of a phone that has waited for its turn
	insistence   // a stubborn wallet's poll or retry
)

// client is a stream. It stands for work.Scale real ones.
type client struct {
	*requests.Client
	order   []int             // in which it tries the gateways
	account admission.Account // as its gateways see it
}

func (r *run) newClient(home int) *client {
	order := make([]int, r.gatewayCount())
	for i := range order {
		order[i] = (home + i) % len(order)
	}
	return &client{order: order, Client: requests.NewClient(requests.Settings{
		Gateways: r.gatewayCount(), Round: r.Network.RoundLength, Random: r.Rand().Float64, Sent: &r.sent,
	})}
}

// request runs the product's request machine, and is the record that targets are judged by.
type request struct {
	machine requests.Request
	run     *run
	client  *client
	kind    kind
	order   dispatch.Order
	tries   map[int]*try
	wake    requests.Time
	first   *request // of its wallet, if it is an insistence
	proved  bool     // it is a new spend, and its wallet has a proof

	born, ended time.Duration
	accepted    bool
	overloaded  bool       // a shard was, by its last refusal
	lastWord    string     // of a gateway that gave no proof
	outcome     pb.Outcome // zero until it has ended
}

// try is a request's dealings with one gateway.
type try struct {
	*request
	number  int
	gateway *gateway
}

func (r *run) send(from *client, k kind, o dispatch.Order) *request {
	q := &request{run: r, client: from, kind: k, order: o, tries: map[int]*try{}, born: r.Elapsed(), wake: requests.Never}
	r.requests = append(r.requests, q)
	q.machine.Start(from.Client, q.born, &requests.Ask{Lookup: o.Lookup, ID: o.ID, Payload: o.Spend.Payload, Carrier: requests.Stream, Timeout: clientTimeout})
	q.act()
	if k == newSpend && r.Stubborn > 0 && r.Chance(r.Stubborn) {
		q.insist(r.Chance(0.5))
	}
	return q
}

// insist does what an unruly client of bench does.
func (q *request) insist(polls bool) {
	const overdueAfter = 2 * time.Second
	r := q.run
	r.After(time.Second-r.Elapsed()%time.Second, func() {
		age := r.Elapsed() - q.born
		switch {
		case q.proved || age > clientTimeout:
			return
		case polls:
			r.send(r.anyClient(), insistence, dispatch.Order{Lookup: true, ID: q.order.ID})
		case age >= overdueAfter:
			r.send(r.anyClient(), insistence, q.order).first = q
		}
		q.insist(polls)
	})
}

func (q *request) step(e requests.Event) {
	q.machine.Step(q.run.Elapsed(), &e)
	q.act()
}

func (q *request) act() {
	r := q.run
	for a, ok := q.machine.Next(); ok; a, ok = q.machine.Next() {
		switch a.Kind {
		case requests.Open:
			q.tries[a.Try] = &try{q, a.Try, r.gateways[q.client.order[a.Gateway]]}
			q.machine.Step(r.Elapsed(), &requests.Event{Kind: requests.Ready, Try: a.Try, RoundTrip: 2 * toGateway})
		case requests.Send:
			t, order := q.tries[a.Try], q.order
			r.After(toGateway, func() { t.gateway.receive(order, t) })
		case requests.Close:
			delete(q.tries, a.Try)
		case requests.Finish:
			q.finish()
		case requests.Repeat, requests.CheckRounds:
		}
	}
	if wake := q.machine.Wake(); wake < q.wake {
		q.wake = wake
		r.After(wake-r.Elapsed(), func() {
			if q.wake == wake {
				q.wake = requests.Never
				q.step(requests.Event{Kind: requests.Tick})
			}
		})
	}
}

func (q *request) finish() {
	q.ended = q.run.Elapsed()
	switch q.machine.Ending.Outcome {
	case requests.WithAnswer:
	case requests.AsRefused:
		q.outcome = pb.Outcome_OUTCOME_REFUSED
	default:
		q.outcome = pb.Outcome_OUTCOME_UNKNOWN
	}
	if first := cmp.Or(q.first, q); first.kind == newSpend && q.outcome == pb.Outcome_OUTCOME_CERTIFIED && !first.proved {
		first.proved = true
		q.run.certified = append(q.run.certified, q)
	}
}

// hear takes a gateway's reply. Proofs are taken on trust: package sim checks them.
func (t *try) hear(reply dispatch.Reply) {
	if t.tries[t.number] != t {
		return
	}
	e := requests.Event{
		Try: t.number, Kind: requests.Answered, Deadline: reply.Accepted.Deadline, Payload: t.order.Spend.Payload,
		RetryAfter: time.Duration(reply.Failure.GetRetryAfterMs()) * time.Millisecond,
	}
	if reply.Failure != nil {
		t.lastWord = reply.Failure.Message
	}
	switch {
	case t.gateway.view.Isolated(): // it has closed the stream
		e = requests.Event{Try: t.number, Kind: requests.Lost}
	case reply.Outcome == pb.Outcome_OUTCOME_ACCEPTED:
		e.Kind = requests.Notice
		t.noteAccepted()
	case reply.Outcome == pb.Outcome_OUTCOME_REFUSED:
		e.Kind, e.Refusal, e.Busy = requests.Refused, reply.Failure.Refusal, reply.Failure.GatewayBusy
		t.overloaded = e.Refusal == pb.Refusal_REFUSAL_OVERLOADED && (!e.Busy || reply.Failure == dispatch.AllOverloaded)
	case reply.Outcome == pb.Outcome_OUTCOME_UNKNOWN:
		e.Kind = requests.Inconclusive
	case reply.Outcome == pb.Outcome_OUTCOME_EXPIRED:
		e.Finding = requests.Absent
	case reply.Pending:
		e.Finding = requests.Pending
	}
	if e.Kind == requests.Answered {
		t.outcome = reply.Outcome
	}
	t.step(e)
}

// noteAccepted has a share of the wallets grow impatient. They ask by another stream, and so through any gateway.
func (q *request) noteAccepted() {
	const patience = 1500 * time.Millisecond
	r, first := q.run, !q.accepted
	q.accepted = true
	if !first || q.kind != newSpend || !r.Chance(r.Impatient) {
		return
	}
	r.After(patience, func() {
		if q.ended != 0 {
			return
		}
		o := q.order
		if o.Lookup = r.Chance(0.5); o.Lookup {
			o.Spend = proof.SignedSpend{}
		}
		r.send(r.anyClient(), question, o)
	})
}
