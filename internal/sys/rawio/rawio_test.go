package rawio

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestAWrappedConnectionBehavesAsAnyOther(t *testing.T) {
	nettest.TestConn(t, func() (a, b net.Conn, stop func(), err error) {
		listener, err := nettest.NewLocalListener("tcp")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if a, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		b, err = listener.Accept()
		return Wrap(a), Wrap(b), func() { a.Close(); b.Close() }, err
	})
}
