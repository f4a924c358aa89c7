// Package client is the Go SDK for Keelstone. It trusts the network file and
// nothing else.
//
//	c, err := client.New(network, client.Options{})
//	result, err := c.Spend(ctx, proof.SignSpend(network.ID, key, source, payload))
//
// The invariants:
//
//   - Certified, Conflict, Spent, Unspent and Expired come from a proof for the
//     caller's own state ID, checked against a committee certificate.
//   - An answer is taken only from the newest epoch that the client knows. An
//     older round is read only with a history path to its epoch's handover.
//   - Unspent and Expired are current, by no clock: five certifiers have signed a nonce that was drawn
//     after the request began. Only a Dead expiry needs none, or an Unspent within an explicit Options.MaxAge.
//   - An answer's round is on one chain with every round that the client took before. Unless the two are
//     neighbours, that link is the gateway's word, which matters only if the network has gone back. See [ForkError].
//   - A request is retried, across gateways, until Options.Timeout. A spend is never
//     reported Refused if one of its tries may have been logged, or an earlier request
//     of the wallet's may be: see Options.Sent. docs/reference/requests.md has the rules.
//   - A spend is Expired only if no try of the wallet's can still get it logged.
//   - A request is in flight at two gateways only if the first fell silent, or its
//     answer is overdue. Slow rounds cause a second try for one request in 32.
//   - Accepted, Refused, Unknown and the deadline behind an Expired cannot be
//     proved, and are the gateway's word. A refusal that the spend itself disproves is a wrong answer.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/client/internal/carrier"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// Carrier is the protocol under a Stream.
type Carrier uint8

// The carriers. Both take the same messages to the same port.
const (
	WebSocket Carrier = iota // about half the CPU of GRPC, at both ends
	GRPC
)

// CallCarrier is what carries a single spend or lookup.
type CallCarrier uint8

// The carriers of single calls.
const (
	// Auto sends a sealed datagram, and uses HTTPS if datagrams do not get through.
	// It also uses HTTPS for a call made while another is waiting, since many calls
	// are cheaper on one connection, and if Options.Dial or a proxy is set.
	Auto CallCarrier = iota
	Datagrams
	HTTPS
)

// Options configure a Client. A wallet sets Sent, and can leave the rest.
type Options struct {
	// Gateways replaces the URLs in the network file.
	Gateways []string
	// Token is an access token or a device token, if the gateways ask for one.
	Token string
	// RootCAs checks the gateways' TLS certificates. The default is the network
	// file's CA if it has one, and otherwise the system's.
	RootCAs *x509.CertPool
	// Timeout is how long one request may take, with its waits for Sent and Rounds: by default 15 s, or three
	// rounds if that is longer. A context's deadline may shorten it. If it is not set, a request
	// on a Stream also waits for its token's rate limit for as long as others are being answered.
	// If it is set, it also bounds the whole of a Status or a refresh.
	Timeout time.Duration
	// MaxAge, if set, also takes an Unspent that no certifiers confirm, from a round that is at most
	// this old by the device's clock. A mirror gives no other. It lets any gateway be that far out of date.
	MaxAge time.Duration
	// RetryOverloaded also retries the refusals Overloaded and RateLimited. A Stream keeps to its token's rate without it.
	RetryOverloaded bool
	// OnWait, if set, is told how much longer a wait for a turn should take, each time that a gateway says.
	// AwaitTurn waits for one, and so does a single spend that finds no room, if its timeout allows.
	OnWait func(expected time.Duration)
	// Sent is the wallet's record of what it has sent, such as Folder("wallet/sent"). It vouches for the keys
	// given to [NoteNewKey]. A spend is Refused only if it shows no earlier send of the state, and its shard says
	// that it is not logged. Without that or NewSpends, only a forgery is Refused, and only a last round makes
	// a spend Expired. Any other refusal or expiry comes as Unknown.
	// A spend that the record fails to take, or does not within Timeout, is not sent, and is Unknown.
	Sent Sent
	// Rounds keeps the client's newest round across restarts. The default is Sent, if that can.
	// If the saved round cannot be read within Timeout, nothing is sent: a spend is Unknown, and any other call fails.
	Rounds Rounds
	// NewSpends is the caller's word that no earlier client has sent any spend that this one
	// is given. Any refusal of all its tries is then Refused, with no need of Sent.
	// Leave it unset in a wallet that sends saved spends again after a restart.
	NewSpends bool
	// NoRepeats is the caller's word that it gives this client no spend that it has long since had certified. Without it, a client
	// with NewSpends and no Sent keeps those in a filter of 8 MiB, which turns more and more refusals into Unknown after some millions.
	NoRepeats bool
	// Carrier is the protocol under streams.
	Carrier Carrier
	// Dial opens connections, for a program that needs a tunnel. The default is TCP,
	// through the proxy that HTTPS_PROXY and NO_PROXY name.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Calls is what carries single spends and lookups.
	Calls CallCarrier
	// DialDatagram opens a socket for sealed datagrams. Each Write sends one, and each
	// that comes is given to receive to keep; nil says that the socket has failed. The default is UDP.
	DialDatagram func(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error)
}

// Client talks to one network. It is safe for concurrent use.
type Client struct {
	*shared
	gateways []*gateway
	route    *route
	// keys has each gateway's key for datagrams, if it is known. That saves a request a round trip.
	keys         []atomic.Pointer[gatewayKey]
	seal         datagram.Sealer
	callToken    func() string
	waitingCalls atomic.Int32
	turn         atomic.Pointer[turn] // from AwaitTurn, for the next spend
	crowd        *Devices             // nil unless it is one of them
	borrowing    bool                 // it is one of Devices, and has no connections of its own yet
}

// shared is what a client has in common with its forks.
type shared struct {
	network *proof.Network
	options Options
	patient bool // the caller set no Timeout
	paths   carrier.Config
	born    time.Time
	token   atomic.Pointer[string] // replaces options.Token
	rounds  *checkpoints
	sent    machine.Sent
	record  *record // nil without Options.Sent
	wrong   atomic.Uint64
	spread  atomic.Uint32 // deals forks and streams out among the gateways

	trust            *datagram.Trust
	datagramGateways []datagramGateway
}

// DefaultTimeout is 15 s, or three rounds if that is longer.
func DefaultTimeout(network *proof.Network) time.Duration {
	return max(15*time.Second, 3*network.RoundLength)
}

// New returns a client. It connects when first used.
func New(network *proof.Network, o Options) (*Client, error) {
	if len(o.Gateways) == 0 {
		o.Gateways = network.Gateways
	}
	if len(o.Gateways) == 0 {
		return nil, errors.New("no gateways: list their URLs in the network file")
	}
	o.Gateways = slices.Clone(o.Gateways)
	for i, address := range o.Gateways {
		var err error
		o.Gateways[i], err = checkURL(address)
		if err != nil {
			return nil, err
		}
	}
	if o.RootCAs == nil && network.CA != "" {
		o.RootCAs = x509.NewCertPool()
		if !o.RootCAs.AppendCertsFromPEM([]byte(network.CA)) {
			return nil, errors.New("the network file's ca holds no PEM certificate")
		}
	}
	patient := o.Timeout == 0
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout(network))
	if both, ok := o.Sent.(Rounds); ok && o.Rounds == nil {
		o.Rounds = both
	}
	paths := o.settlePaths()
	s := &shared{
		network: network,
		options: o,
		patient: patient,
		paths:   paths,
		born:    time.Now(),
		rounds:  newCheckpoints(network),
		record:  newRecord(o.Sent, o.Timeout),
		trust:   &datagram.Trust{Network: network.ID, Roots: o.RootCAs},
	}
	s.sent.ForgetsCertified = !o.NewSpends || o.Sent != nil || o.NoRepeats
	for _, address := range o.Gateways {
		s.datagramGateways = append(s.datagramGateways, newDatagramGateway(address, waitingRoomOf(network, address)))
	}
	if err := s.setToken(o.Token); err != nil {
		return nil, err
	}
	s.rounds.restore(o.Rounds, network.ID, o.Timeout)
	s.spread.Store(rand.Uint32N(uint32(len(o.Gateways))))
	c := s.newClient()
	s.rounds.saver.link = c.linkStored
	return c, nil
}

// settlePaths fills in how requests travel. Datagrams must not go round a tunnel or a proxy.
func (o *Options) settlePaths() carrier.Config {
	tunnelled := o.Dial != nil || slices.ContainsFunc(o.Gateways, carrier.BehindProxy)
	if o.Calls == Auto && o.DialDatagram == nil && tunnelled {
		o.Calls = HTTPS
	}
	addresses := carrier.NewAddresses()
	paths := carrier.Config{
		Dial: o.Dial, DialDatagram: o.DialDatagram,
		TLS: &tls.Config{RootCAs: o.RootCAs, MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(0)},
	}
	if o.Dial == nil {
		paths.Dial, paths.Proxy = addresses.Dial, http.ProxyFromEnvironment
	}
	if o.DialDatagram == nil {
		paths.DialDatagram = addresses.DialDatagram
	}
	return paths
}

// SetToken replaces the token of a client and its forks, as a wallet must before its
// device token expires. A stream connects again with it for its next request.
func (c *Client) SetToken(token string) error { return c.setToken(token) }

func (s *shared) currentToken() string { return *s.token.Load() }

func (s *shared) setToken(token string) error {
	token = strings.TrimSpace(token) // one read from a file keeps its line end
	if strings.ContainsFunc(token, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return errors.New("the access token has a space or other stray character")
	}
	s.token.Store(&token)
	return nil
}

func (s *shared) newClient() *Client {
	var gateways []*gateway
	for _, url := range s.options.Gateways {
		gateways = append(gateways, s.newGateway(url))
	}
	return s.clientOf(gateways)
}

func (s *shared) clientOf(gateways []*gateway) *Client {
	c := &Client{shared: s, gateways: gateways, keys: make([]atomic.Pointer[gatewayKey], len(gateways)), seal: datagram.Seal, callToken: s.currentToken}
	c.route = c.newRoute()
	return c
}

// Fork returns a client with connections of its own, which starts at the next
// gateway. The two share what they have verified.
func (c *Client) Fork() *Client { return c.newClient() }

// Close saves the client's newest round, and drops its idle connections. Streams are closed on their own.
func (c *Client) Close() {
	c.rounds.saver.flush()
	c.record.flush()
	c.rounds.reports.finish()
	for _, g := range c.gateways {
		g.transport.CloseIdle()
	}
}

// Verifier returns the client's verifier, which knows every committee that the
// client has met. Use it to pack a Result into a proof file.
func (c *Client) Verifier() *proof.Verifier {
	c.rounds.saver.awaitHandovers()
	return c.rounds.verifier
}

// Network returns the network that the client was made for. Do not modify it.
func (c *Client) Network() *proof.Network { return c.network }

// Handovers returns the changes of committee that the client has verified.
func (c *Client) Handovers() []proof.Handover { return c.Verifier().Handovers() }

// WrongAnswers counts the answers that failed verification, here and in forks.
// Honest gateways never give one.
func (c *Client) WrongAnswers() uint64 { return c.wrong.Load() }

func (c *Client) gateway(turn int) *gateway { return c.route.gateway(turn) }
