package conns

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"syscall"
	"time"
)

// A gateway on loopback needs no certificate, but phones are tested against it too.
// So it makes one up, signs its datagram keys with that, and answers TLS on the
// port where it answers plain HTTP.

var madeUpCertificate = sync.OnceValue(func() *tls.Certificate {
	// Neither fails with these arguments.
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(10, 0, 0)}
	der, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
})

// eitherListener wraps in TLS the connections whose first byte starts a handshake.
type eitherListener struct {
	net.Listener
	config *tls.Config
	admits func(net.Conn) bool
	sorted chan accepted
	closed chan struct{}
	close  func()
}

type accepted struct {
	conn net.Conn
	err  error
}

func withOptionalTLS(l net.Listener, config *tls.Config, admits func(net.Conn) bool) net.Listener {
	e := &eitherListener{Listener: l, config: config, admits: admits, sorted: make(chan accepted), closed: make(chan struct{})}
	e.close = sync.OnceFunc(func() { close(e.closed) })
	go e.run()
	return e
}

func (e *eitherListener) run() {
	for {
		conn, err := e.Listener.Accept()
		if err == nil {
			go e.sort(conn)
			continue
		}
		select {
		case e.sorted <- accepted{err: err}:
		case <-e.closed:
			return
		}
	}
}

func (e *eitherListener) sort(conn net.Conn) {
	if startsHandshake(conn.(*Conn).Conn.Conn) {
		if !e.admits(conn) {
			refuseHandshake(conn)
			return
		}
		conn = tls.Server(conn, e.config)
	}
	select {
	case e.sorted <- accepted{conn: conn}:
	case <-e.closed:
		conn.Close()
	}
}

// startsHandshake Waits for the first byte, and leaves it to be read.
func startsHandshake(conn net.Conn) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	var first [1]byte
	_ = conn.SetReadDeadline(time.Now().Add(ReadTimeout))
	err = raw.Read(func(fd uintptr) (done bool) {
		_, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
		return err != syscall.EAGAIN
	})
	if err != nil {
		conn.Close() // as the HTTP server would have by now
	}
	_ = conn.SetReadDeadline(time.Time{})
	const handshakeRecord = 22
	return first[0] == handshakeRecord
}

func (e *eitherListener) Accept() (net.Conn, error) {
	select {
	case a := <-e.sorted:
		return a.conn, a.err
	case <-e.closed:
		return nil, net.ErrClosed
	}
}

func (e *eitherListener) Close() error {
	e.close()
	return e.Listener.Close()
}
