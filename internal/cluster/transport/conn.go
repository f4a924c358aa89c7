package transport

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport/lobby"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/internal/sys/rawio"
	"keelstone.example/keelstone/proof"
)

// socketBuffer is the size of the reads and writes that carry bulk. crypto/tls
// alone would make a system call for every 16 KiB record.
const socketBuffer = 256 << 10

// socket is the connection under TLS. It gives every system call silenceLimit
// to make progress, and batches them once it is given buffers.
type socket struct {
	net.Conn
	in    io.Reader
	out   io.Writer
	tryer rawio.TryWriter // nil if every write may block
	// near says, for the fault controls, that the peer is in this node's site.
	near atomic.Bool
}

// newSocket returns a socket that reads no more than a handshake needs, until it is trusted.
func newSocket(raw net.Conn) *socket {
	s := new(socket)
	raw = rawio.Wrap(raw)
	s.tryer, _ = raw.(rawio.TryWriter)
	s.Conn = fault.PeerLink(raw, func() bool { return !s.near.Load() })
	s.in, s.out = io.LimitReader(timed{s.Conn}, maxHandshakeBytes), timed{s.Conn}
	return s
}

func (t *Transport) isNear(peer roster.Node) bool {
	self, _ := t.config.Roster().Peer(t.config.Name)
	return self.Near(peer)
}

// mayTry reports whether writes may go straight to tryer.
func (s *socket) mayTry() bool { return s.tryer != nil && !fault.Hinders(s.Conn) }

func (s *socket) trust() { s.in = timed{s.Conn} }

// timed is a socket without its buffers.
type timed struct{ net.Conn }

func (t timed) Read(p []byte) (int, error) {
	_ = t.SetReadDeadline(time.Now().Add(silenceLimit)) // fails only if closed, as Read will
	return t.Conn.Read(p)
}

func (t timed) Write(p []byte) (int, error) {
	_ = t.SetWriteDeadline(time.Now().Add(silenceLimit)) // fails only if closed, as Write will
	return t.Conn.Write(p)
}

func (s *socket) Read(p []byte) (int, error)  { return s.in.Read(p) }
func (s *socket) Write(p []byte) (int, error) { return s.out.Write(p) }

func bufferSize(lane wire.Lane) int {
	if lane == wire.Control {
		return 16 << 10
	}
	return socketBuffer
}

// conn is an authenticated connection.
type conn struct {
	tls    *tls.Conn
	socket *socket
	peer   roster.Node
	lane   wire.Lane
	// welcome is the byte with which the call was accepted.
	welcome byte
	// key is the caller's, on a connection that was accepted. A stranger has no peer.
	key   ed25519.PublicKey
	watch *watch // nil until the patrol visits it

	accepted bool        // the peer dialled it
	used     atomic.Bool // a message has been sent since standBy last looked
}

// close hangs up without a TLS alert, which could block. Frames carry their
// lengths, so the peer cannot mistake a cut one for a whole one.
func (c *conn) close() { c.socket.Close() }

func (c *conn) writeByte(b byte) error {
	_, err := c.tls.Write([]byte{b})
	return err
}

func (c *conn) readByte() (byte, error) {
	var b [1]byte
	_, err := io.ReadFull(c.tls, b[:])
	return b[0], err
}

// dial connects to peer. It returns once the peer has accepted our key, which
// in TLS 1.3 a client learns only from its first read.
func (t *Transport) dial(ctx context.Context, peer roster.Node, lane wire.Lane) (*conn, error) {
	return t.dialAs(ctx, peer, lane, "")
}

func (t *Transport) dialAs(ctx context.Context, peer roster.Node, lane wire.Lane, serverName string) (*conn, error) {
	raw, err := connect(ctx, peer.Address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	c := &conn{socket: newSocket(raw), peer: peer, lane: lane}
	c.socket.near.Store(t.isNear(peer))
	config := t.tlsConfig(func(key ed25519.PublicKey, instance uint64) error {
		if !key.Equal(peer.Key) {
			return fmt.Errorf("the node at %s does not hold the key of %s", peer.Address, peer.Name)
		}
		if instance != peer.Instance {
			return fmt.Errorf("the node at %s is another instance of %s", peer.Address, peer.Name)
		}
		return nil
	})
	config.ServerName = serverName
	if t.outlastsVersions(peer, lane) {
		config.NextProtos = append(config.NextProtos, t.anyVersion())
	}
	c.tls = tls.Client(c.socket, config)
	err = c.writeByte(byte(lane))
	if err == nil {
		c.welcome, err = c.readByte()
	}
	if err != nil {
		c.close()
		return nil, t.explainRefusal(peer, err)
	}
	c.socket.trust()
	t.door.recognise(peer.Name, raw)
	return c, nil
}

// sharePort lets a restarting node on this machine listen on a port that the
// kernel has meanwhile lent to one of our outgoing connections.
func sharePort(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) // only a convenience
	})
}

// greet is the accepting side of dial.
func (t *Transport) greet(s *socket, guest *lobby.Guest) (*conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, silenceLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { s.Close() })()
	c := &conn{socket: s, accepted: true}
	c.socket.near.Store(true) // until it has shown its key
	var serverName string
	var introducing bool
	config := t.tlsConfig(func(key ed25519.PublicKey, instance uint64) error {
		var known bool
		c.key = key
		c.peer, known = t.config.Roster().PeerByKey(key)
		c.socket.near.Store(t.isNear(c.peer))
		c.welcome, introducing = t.introduces(serverName, key, instance < c.peer.Instance)
		if !known && !introducing {
			return errors.New("its key is not in the roster")
		}
		if instance != c.peer.Instance && !introducing {
			return fmt.Errorf("it is another instance of %s than the roster's", c.peer.Name)
		}
		return nil
	})
	config.NextProtos = append(config.NextProtos, t.anyVersion())
	var mismatch error
	// This runs once the caller's first message is whole, and before any cryptography.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		mismatch, serverName = t.compareVersions(hello.SupportedProtos), hello.ServerName
		return nil, guest.AwaitTurn(ctx)
	}
	c.tls = tls.Server(c.socket, config)
	lane, err := c.readByte()
	if err != nil {
		return nil, cmp.Or(mismatch, err) // TLS has told the caller that no protocol is shared
	}
	c.lane = wire.Lane(lane)
	if t.acrossVersions(c) && !t.outlastsVersions(c.peer, c.lane) {
		return nil, cmp.Or(mismatch, errOtherVersion)
	}
	if introducing != (c.lane == introduceLane) || !introducing && !t.mayUse(c.peer.Role, c.lane) {
		return nil, fmt.Errorf("%s has nothing to send on lane %d", c.peer.Name, lane)
	}
	c.socket.trust()
	return c, c.writeByte(c.welcome)
}

// mayUse keeps a peer from gaining a budget on each lane that its role has no use for.
func (t *Transport) mayUse(role roster.Role, lane wire.Lane) bool {
	if role == roster.Certifier && lane == wire.Data { // its only message there is wire.Carried
		self, _ := roster.ParseName(t.config.Name)
		return self.Role == roster.Gateway
	}
	if lane == secondBurst {
		lane = wire.Burst
	}
	if isSeat(role) && lane == wire.Burst { // its only message there is wire.Forwarded
		self, _ := roster.ParseName(t.config.Name)
		return isSeat(self.Role)
	}
	return lane == exchangeLane || wire.SendsOn(role, lane)
}

// tlsConfig trusts keys, not certificates. The handshake proves that the peer
// holds the key in its certificate, and check decides whether that key may talk.
func (t *Transport) tlsConfig(check func(key ed25519.PublicKey, instance uint64) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{t.cert},
		NextProtos:                  []string{t.protocol(wire.Version)},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection takes the place of the chain and name checks
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == "" || len(state.PeerCertificates) == 0 {
				return errors.New("it is not a node of this network")
			}
			key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if !ok {
				return errors.New("its key is not an Ed25519 key")
			}
			if !proof.PublicKey(key).Usable() {
				return errors.New("its key proves nothing") // TLS lets anyone sign for a key of small order
			}
			return check(key, state.PeerCertificates[0].SerialNumber.Uint64()-1)
		},
	}
}

// selfSigned wraps a key in the certificate that TLS insists on. Its serial number, which must be positive, gives the instance.
func selfSigned(key crypto.Signer, instance uint64) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: new(big.Int).SetUint64(instance + 1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
