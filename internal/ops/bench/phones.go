package bench

import (
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/gateway/access"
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
}

func (p *PhoneTallies) add(other *PhoneTallies) {
	p.Lookups.add(&other.Lookups)
	p.Connections += other.Connections
	p.Starved += other.Starved
	p.Flood += other.Flood
}

// PhoneFigures describe the phones' fresh spends, and then the rest of what they did.
type PhoneFigures struct {
	Figures
	Lookups     Figures `json:"lookups"`
	Connections uint64  `json:"https_connections"`
	Starved     uint64  `json:"starved,omitzero"`
	Flood       uint64  `json:"flood,omitzero"`
}

// phoneFigures returns those of the phones' fresh spends that were due in seconds from to to-1, or nil if there were none.
func (r *Report) phoneFigures(from, to int) *Figures {
	var tallies []*Tally
	for i := from; i < to; i++ {
		tallies = append(tallies, &r.Seconds[i].Phones)
	}
	if f := figuresOf(tallies...); f.Offered > 0 {
		return &f
	}
	return nil
}

// crowd is every phone of a run. Each sends one request, as a new device, and is gone.
type crowd struct {
	apps, browsers *client.Devices
	browserShare   float64
	sockets        *sharedSockets
	tallies        *PhoneTallies
	maker          ed25519.PrivateKey // nil if they all show bench's own token
	network        proof.Hash
	files          atomic.Int64 // that may still be opened
	inFlight       atomic.Int64
}

func newCrowd(c *client.Client, config Config, tallies *PhoneTallies) (*crowd, error) {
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
	p := &crowd{sockets: sockets, tallies: tallies, maker: config.PhoneMaker, network: config.Network.ID}
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // cannot fail with these arguments
	p.files.Store(int64(min(files.Cur, 1<<30)) - int64(config.Connections) - spareFiles)
	carrier := phoneCarriers[config.PhoneCarrier]
	if carrier == client.Auto {
		p.browserShare = browserShare
	}
	p.apps = c.Devices(client.DeviceOptions{Calls: carrier, Dial: p.dial, DialDatagram: sockets.dial, Seal: sealCheaply})
	p.browsers = c.Devices(client.DeviceOptions{Calls: client.HTTPS, Dial: p.dial})
	return p, nil
}

func (p *crowd) devices() *client.Devices {
	if rand.Float64() < p.browserShare {
		return p.browsers
	}
	return p.apps
}

// newToken does what a wallet maker's server does for a new device.
func (p *crowd) newToken() string {
	if p.maker == nil {
		return ""
	}
	return access.MintDeviceToken(p.maker, p.network, crand.Text(), time.Now().Add(10*time.Minute))
}

func (p *crowd) wrongAnswers() uint64 { return p.apps.WrongAnswers() + p.browsers.WrongAnswers() }

func (p *crowd) close() {
	p.apps.Close()
	p.browsers.Close()
	p.sockets.close()
}

var errNoFiles = &net.OpError{Op: "dial", Net: "tcp", Err: errors.New("bench has too many connections open")}

func (p *crowd) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.files.Add(-1) < 0 {
		p.files.Add(1)
		atomic.AddUint64(&p.tallies.Starved, 1)
		return nil, errNoFiles
	}
	conn, err := (&net.Dialer{Timeout: 3 * time.Second, KeepAlive: -1}).DialContext(ctx, network, address)
	if err != nil {
		p.files.Add(1)
		return nil, err
	}
	atomic.AddUint64(&p.tallies.Connections, 1)
	// A port that waited out a minute after each phone would allow 470 of them a second.
	_ = conn.(*net.TCPConn).SetLinger(0)
	return phoneConn{conn, sync.OnceFunc(func() { p.files.Add(1) })}, nil
}

type phoneConn struct {
	net.Conn
	release func()
}

func (c phoneConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// phoneCalls are the calls of a client, each made by another phone.
type phoneCalls struct{ *crowd }

func (p phoneCalls) SpendSigned(ctx context.Context, spend proof.SignedSpend) (client.Result, error) {
	return p.devices().SpendSigned(ctx, p.newToken(), spend)
}

func (p phoneCalls) Lookup(ctx context.Context, id proof.Hash, minRound uint64) (client.Result, error) {
	return p.devices().Lookup(ctx, p.newToken(), id, minRound)
}

func (phoneCalls) Close() {}
