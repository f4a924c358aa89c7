package datagramserver

import (
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

const (
	// gatherFor is the pause after a read that emptied the socket. It fills the
	// next batch, and a batch costs far less than its datagrams one by one.
	gatherFor = 4 * time.Millisecond
	// The readers are backlogged once the socket has not been empty for backloggedAfter,
	// which is longer than a round's proofs and a collection hold them up on a gateway that has room.
	backloggedAfter = 350 * time.Millisecond
	// A backlog that long has every phone repeat its Hello. So after one, backloggedAgainAfter is enough,
	// for sheddingWeight times as long as Hellos have been refused, and at most sheddingFor.
	backloggedAgainAfter, sheddingWeight, sheddingFor = 40 * time.Millisecond, 4, time.Second
	// A gap between reads counts up to stallAfter. A longer one says nothing of the load.
	stallAfter  = 25 * time.Millisecond
	linesJudged = 4096
)

// turn lets one reader at a time at the socket.
type turn struct {
	taken chan struct{} // holds a token during a turn
	// readAt is when the last read ended.
	readAt time.Time
	// backlog is how long reads have been coming back full; zero if the last did not.
	backlog time.Duration
	// shedding is how much longer a short backlog counts.
	shedding time.Duration
	// fellBehind is set by a backlog, until FellBehind is called.
	fellBehind atomic.Bool
}

// read is for the reader whose turn it is.
func (t *turn) read(conn udp.Conn, into []udp.Datagram) (n int, backlogged bool, err error) {
	if t.backlog == 0 {
		time.Sleep(time.Until(t.readAt.Add(gatherFor)))
	}
	n, err = conn.Read(into)
	now := time.Now()
	gap := now.Sub(t.readAt)
	t.backlog += min(gap, stallAfter) + time.Nanosecond // never zero
	t.readAt = now
	if n < len(into) {
		t.backlog = 0
	}
	return n, t.isBacklogged(gap), err
}

// isBacklogged judges a read that came gap after the last.
func (t *turn) isBacklogged(gap time.Duration) bool {
	backlogged := t.backlog > backloggedAfter || t.backlog > backloggedAgainAfter && t.shedding > 0
	if backlogged {
		t.fellBehind.Store(true)
		t.shedding = min(t.shedding+sheddingWeight*gap, sheddingFor)
	} else {
		t.shedding = max(t.shedding-gap, 0)
	}
	return backlogged
}

// FellBehind reports whether the readers have been backlogged since the last call.
func (s *Server) FellBehind() bool { return s.turn.fellBehind.Swap(false) }

// arrival is a datagram from a phone.
type arrival struct {
	datagram.Message
	path   udp.Path
	size   int
	proven bool
	called bool          // see isCalled
	trip   time.Duration // since its cookie was sent, or zero
}

// reader belongs to one goroutine.
type reader struct {
	*Server
	in  []udp.Datagram
	out *batch

	// Of the batch in hand.
	now        time.Time
	ring       *keyRing
	expect     time.Duration // for a Key to give, or zero
	backlogged bool          // the socket fills faster than it is read
	behind     bool          // that, or the gateway is short of anything else
	sealed     []arrival     // new requests, to be opened
	opened     []Request
	counts     [fates]int

	mostlyJunk bool // little of the last batch was from phones
	// fromLine is the share of about the last linesJudged datagrams that were knocks, or showed a ticket.
	// A Request with a cookie is left out, as it follows a datagram of either kind.
	fromLine float64
}

func newReader(s *Server) *reader {
	return &reader{Server: s, in: udp.NewBatch(datagram.MaxSize + 1), out: s.newBatch()} // one more, so that a longer one shows
}

// run keeps its turn for as long as it empties the socket, so that no other thread is woken.
func (r *reader) run() error {
	for {
		r.turn.taken <- struct{}{}
		n, backlogged, err := r.turn.read(r.conn, r.in)
		for err == nil && n < len(r.in) {
			r.serve(r.in[:n], backlogged)
			n, backlogged, err = r.turn.read(r.conn, r.in)
		}
		<-r.turn.taken
		if err != nil {
			return err
		}
		r.serve(r.in, backlogged)
	}
}

func (r *reader) serve(batch []udp.Datagram, backlogged bool) {
	r.take(batch, backlogged)
	r.out.flush()
	r.mostlyJunk = 4*(r.counts[taken]+r.counts[greeted]+r.counts[busy]+r.counts[knocked]+r.counts[repeated]) < len(batch)
	count(&r.counts)
}

func (r *reader) take(batch []udp.Datagram, backlogged bool) {
	r.now, r.ring, r.sealed = time.Now(), r.keys.ring.Load(), r.gather.takeSealed(r.sealed[:0])
	r.backlogged, r.expect = backlogged, r.outbox.expectedAfterKey(r.now)
	r.behind = backlogged || r.table.count.Load() > maxExchanges/2 || r.backend.Strained()
	for _, d := range batch {
		r.counts[r.sort(d)]++
	}
	spare := r.spare()
	r.sealed = r.gather.wholeGroups(r.sealed, spare.lookups)
	for _, k := range r.ring.keys {
		r.openAll(k)
	}
	r.outbox.addYoung(r.opened)
	r.submit(spare)
}

// sort deals with a datagram as far as it can without a key exchange.
func (r *reader) sort(d udp.Datagram) fate {
	m, ok := datagram.Parse(d.Data)
	if !ok || m.Kind != datagram.Hello && m.Kind != datagram.Request && m.Kind != datagram.Knock {
		r.noteOrigin(false)
		return malformed
	}
	a := arrival{Message: m, path: d.Path, size: len(d.Data)}
	if m.Kind == datagram.Knock {
		r.noteOrigin(true)
		return r.answerKnock(a)
	}
	a.trip, a.proven = r.out.cookies.age(d.Remote, m, r.now)
	if a.called = r.isCalled(a); !a.proven || m.Kind == datagram.Hello {
		r.noteOrigin(a.called)
	}
	if m.Kind == datagram.Hello {
		return r.greet(a)
	}
	if x := r.table.find(m.Enc()); x != nil {
		return r.repeat(x, a)
	}
	switch {
	case r.ring.find(m.KeyID()) == nil:
		return r.turnAway(a)
	case !a.proven && (r.behind || r.guard.flooded()):
		return r.challenge(a)
	case r.guard.shuns(d.Remote, r.behind) || r.table.count.Load() >= maxExchanges:
		// Not a refusal, which would have to be remembered to stay true.
		return shunned
	}
	r.sealed = append(r.sealed, a)
	return unopened
}

func (r *reader) noteOrigin(line bool) {
	if r.fromLine -= r.fromLine / linesJudged; line {
		r.fromLine += 1.0 / linesJudged
	}
}

func (r *reader) repeat(x *Exchange, a arrival) fate {
	switch {
	case a.ID != x.key.ID:
	case a.path.Remote == x.first.path.Remote:
		x.repeat(a, r.out, r.now)
		return repeated
	case a.proven:
		x.repeatFromOther(a, r.out, r.now)
	default:
		r.challenge(a)
	}
	return replayed
}

func (r *reader) challenge(a arrival) fate {
	r.out.retry(a.path, a.ID, r.now)
	return challenged
}

func (r *reader) turnAway(a arrival) fate {
	r.out.message(a.path, datagram.Message{Kind: datagram.Stale, ID: a.ID})
	return stale
}

// openAll opens the new requests that are sealed to k.
func (r *reader) openAll(k *key) {
	arrivals, messages := make([]*arrival, 0, udp.BatchSize), make([]datagram.Message, 0, udp.BatchSize)
	for i := range r.sealed {
		if a := &r.sealed[i]; r.ring.find(a.KeyID()) == k {
			arrivals, messages = append(arrivals, a), append(messages, a.Message)
		}
	}
	if len(messages) == 0 {
		return
	}
	for i, opened := range k.Open(messages) {
		f := r.start(*arrivals[i], opened, k)
		if f != taken && f != repeated {
			r.guard.waste(arrivals[i].path.Remote, arrivals[i].proven)
		}
		r.counts[f]++
	}
}

// start passes an opened request to the backend, if it is new.
func (r *reader) start(a arrival, opened datagram.Opened, k *key) fate {
	if opened.Err != nil {
		return malformed
	}
	clock := k.clock(r.now)
	if opened.Stamp > clock+maxLead.Milliseconds() {
		k.early.add(a.Enc())
		return r.turnAway(a)
	}
	if opened.Stamp < clock-maxAge.Milliseconds() || k.early.has(a.Enc()) {
		return r.turnAway(a)
	}
	if opened.Token == "" && !a.proven {
		return r.challenge(a) // its address answers for it, and so must be its own
	}
	// From the key's birth, so that every copy of a request gets the same time.
	stamped := k.born.Add(time.Duration(opened.Stamp-k.born.UnixMilli()) * time.Millisecond)
	x := &Exchange{
		server: r.Server, key: opened.Key, born: r.now, staleAt: stamped.Add(maxAge), tokenless: opened.Token == "", trip: a.trip,
		first: listener{path: a.path, proven: a.proven, credit: datagram.Amplification * a.size},
	}
	if a.proven {
		x.keepQuiet(r.reminders.arrived(a.Cookie), opened.Asked)
	}
	f := r.table.add(x)
	if f == taken {
		r.opened = append(r.opened, Request{opened.Token, lobby.HostOf(a.path.Remote.Addr()), opened.Asked, a.trip, x, a.ID})
	}
	return f
}
