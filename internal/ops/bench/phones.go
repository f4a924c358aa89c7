package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	// browserShare of the phones use HTTPS under the carrier "auto", as browsers do,
	// and apps that know their network to block UDP.
	browserShare = 0.05
	// phoneGroups spreads the phones that wait over this many locks.
	phoneGroups = 64
	// maxPhonesInFlight each have a goroutine: about 8 GB.
	maxPhonesInFlight = 1 << 19
	// maxPhonesInLine are mostly asleep, and take about 6 KB each.
	maxPhonesInLine = 1 << 22
	// fallbacksPerCore is how many connections a second phones may open when they turn
	// to HTTPS. A call on a new one costs bench over a millisecond, so this is a fifth of a core.
	fallbacksPerCore = 150
	// maxOpenForFallback keeps connect quick. Once half of Linux's 28,000 ephemeral ports
	// are taken, each call searches through all of that half.
	maxOpenForFallback = 10_000
	// spareFiles are left for all but the standing connections and the phones'.
	spareFiles = 64 + phoneSockets
)

var phoneCarriers = map[string]client.CallCarrier{"auto": client.Auto, "datagram": client.Datagrams, "https": client.HTTPS}

// PhoneTallies are what a report keeps of the phones, beside each second's fresh spends.
type PhoneTallies struct {
	Lookups     Tally  `json:"lookups"`
	Connections uint64 `json:"connections"` // over TCP
	// Starved counts the connections that were not opened for want of files.
	Starved uint64 `json:"starved"`
	Flood   uint64 `json:"flood"` // hostile datagrams
	// HeldBack counts the phones that turned to HTTPS and were denied a connection; see mayFallBack.
	HeldBack uint64      `json:"held_back"`
	Repeats  Repeats     `json:"repeats"`
	Turns    TurnTallies `json:"turns"`
}

func (p *PhoneTallies) add(other *PhoneTallies) {
	p.Lookups.add(&other.Lookups)
	p.Connections += other.Connections
	p.Starved += other.Starved
	p.Flood += other.Flood
	p.HeldBack += other.HeldBack
	p.Repeats.add(other.Repeats)
	p.Turns.add(&other.Turns)
}

// PhoneSpends describe the phones' fresh spends, together and by how they travelled.
type PhoneSpends struct {
	Figures
	Carriers map[string]Figures `json:"carriers,omitempty"`
}

// PhoneFigures describe the phones' fresh spends, and then the rest of what they did.
type PhoneFigures struct {
	PhoneSpends
	Repeats           Repeats      `json:"repeats"`
	RepeatsPerRequest float64      `json:"repeats_per_request"`
	HeldBack          uint64       `json:"held_back,omitzero"`
	Lookups           Figures      `json:"lookups"`
	Connections       uint64       `json:"https_connections"`
	Starved           uint64       `json:"starved,omitzero"`
	Flood             uint64       `json:"flood,omitzero"`
	Turns             *TurnFigures `json:"turns,omitzero"`
}

// phoneFigures returns those of the phones' fresh spends that were due in seconds from to to-1, or nil if there were none.
func (r *Report) phoneFigures(from, to int) *PhoneSpends {
	var all []*Tally
	var carried [carriers][]*Tally
	for i := from; i < to; i++ {
		all = append(all, &r.Seconds[i].Phones)
		for c := range carriers {
			carried[c] = append(carried[c], &r.Seconds[i].Carriers[c])
		}
	}
	spends := &PhoneSpends{figuresOf(all...), map[string]Figures{}}
	if spends.Offered == 0 {
		return nil
	}
	for c, name := range carrierNames {
		if f := figuresOf(carried[c]...); f.Offered > 0 {
			spends.Carriers[name] = f
		}
	}
	return spends
}

// crowd is every phone of a run. Each sends one request, as a new device, and is gone.
type crowd struct {
	// regulars are apps that have kept the gateways' keys.
	apps, regulars, browsers   *client.Devices
	browserShare, regularShare float64
	patience                   time.Duration
	sockets                    *sharedSockets
	tallies                    *PhoneTallies
	tokens                     *deviceTokens
	files                      int64 // how many connections may be open
	open                       atomic.Int64
	fallbacks                  *rate.Limiter
	behind                     func() bool // whether bench is sending late
	inLine                     atomic.Int64
	inFlight                   atomic.Int64
}

func newCrowd(c *client.Client, config Config, tallies *PhoneTallies, behind func() bool) (*crowd, error) {
	sockets, err := openSharedSockets()
	if err != nil {
		return nil, err
	}
	if config.PhoneFlood > 0 {
		if err := sockets.flood(config.PhoneFlood, &tallies.Flood); err != nil {
			sockets.close()
			return nil, err
		}
	}
	p := &crowd{sockets: sockets, tallies: tallies, behind: behind, tokens: newDeviceTokens(config), regularShare: config.PhoneKeptKeys, patience: config.PhonePatience}
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // cannot fail with these arguments
	p.files = int64(min(files.Cur, 1<<30)) - int64(config.Connections) - spareFiles
	perSecond := fallbacksPerCore * runtime.GOMAXPROCS(0)
	p.fallbacks = rate.NewLimiter(rate.Limit(perSecond), perSecond/4)
	carrier := phoneCarriers[config.PhoneCarrier]
	p.browserShare = map[client.CallCarrier]float64{client.Auto: browserShare, client.HTTPS: 1}[carrier]
	app := client.DeviceOptions{Calls: carrier, Dial: p.dial, DialDatagram: sockets.dial, MayConnect: p.mayFallBack, Seal: sealCheaply}
	p.apps = c.Devices(app)
	app.KeepsKeys = true
	p.regulars = c.Devices(app)
	p.browsers = c.Devices(client.DeviceOptions{Calls: client.HTTPS, Dial: p.dial})
	return p, nil
}

// picker returns one of new phones.
func (p *crowd) picker(patient bool) picker {
	return func(ctx context.Context) (context.Context, singleCalls, *trip) {
		calls, t := phoneCalls{p.apps, p.tokens.next()}, new(trip)
		switch {
		case rand.Float64() < p.browserShare:
			calls.devices, t.carrier = p.browsers, byHTTPS
		case rand.Float64() < p.regularShare:
			calls.devices = p.regulars
		}
		if patient {
			return t.attach(ctx), patientCalls{calls, p.patience}, t
		}
		return t.attach(ctx), calls, t
	}
}

// mayFallBack decides whether a phone that began by datagram gets a connection. Real phones
// each have a processor for the handshake. Here thousands at once would take all of bench's,
// so that the other phones went unserved and turned to HTTPS too. One that is held back
// goes on by datagram, and its wait counts as usual.
func (p *crowd) mayFallBack(ctx context.Context) bool {
	t := tripOf(ctx)
	allowed := !p.behind() && p.open.Load() < min(maxOpenForFallback, p.files/2) && p.fallbacks.Allow()
	t.carrier, t.heldBack = byFallback, t.heldBack || !allowed
	return allowed
}

func (p *crowd) wrongAnswers() uint64 {
	return p.apps.WrongAnswers() + p.regulars.WrongAnswers() + p.browsers.WrongAnswers()
}

func (p *crowd) close() {
	p.apps.Close()
	p.regulars.Close()
	p.browsers.Close()
	p.sockets.close()
}

var errNoFiles = &net.OpError{Op: "dial", Net: "tcp", Err: errors.New("bench has too many connections open")}

func (p *crowd) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.open.Add(1) > p.files {
		p.open.Add(-1)
		atomic.AddUint64(&p.tallies.Starved, 1)
		return nil, errNoFiles
	}
	conn, err := (&net.Dialer{Timeout: 3 * time.Second, KeepAlive: -1}).DialContext(ctx, network, address)
	if err != nil {
		p.open.Add(-1)
		return nil, err
	}
	atomic.AddUint64(&p.tallies.Connections, 1)
	// A port that waited out a minute after each phone would allow 470 of them a second.
	_ = conn.(*net.TCPConn).SetLinger(0)
	return phoneConn{conn.(*net.TCPConn), sync.OnceFunc(func() { p.open.Add(-1) })}, nil
}

type phoneConn struct {
	*net.TCPConn // so that the SDK can set its options
	release      func()
}

// SetLinger keeps the SDK from undoing what dial has set.
func (phoneConn) SetLinger(int) error { return nil }

func (c phoneConn) Close() error {
	defer c.release()
	return c.TCPConn.Close()
}

// phoneCalls are the calls of a client, each made by another phone.
type phoneCalls struct {
	devices *client.Devices
	token   string
}

func (p phoneCalls) SpendSigned(ctx context.Context, spend proof.SignedSpend) (client.Result, error) {
	return p.devices.SpendSigned(ctx, p.token, spend)
}

func (p phoneCalls) Lookup(ctx context.Context, id proof.Hash, minRound uint64) (client.Result, error) {
	return p.devices.Lookup(ctx, p.token, id, minRound)
}
