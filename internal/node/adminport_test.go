package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func startAdminServer(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	server.Config = newAdminServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	go func() { _ = server.Config.Serve(server.Listener) }()
	t.Cleanup(func() { server.Config.Close() })
	return server
}

func statusOf(t *testing.T, server *httptest.Server, path string) int {
	t.Helper()
	response, err := http.Get("http://" + server.Listener.Addr().String() + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestIdleSocketsAtTheAdminPortDisplaceOnlyEachOther(t *testing.T) {
	server := startAdminServer(t)
	var idle []net.Conn
	for range 2 * adminSlots {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		idle = append(idle, conn)
	}
	if status := statusOf(t, server, "/"); status != http.StatusOK {
		t.Fatalf("a caller got %d", status)
	}
	deadline := time.Now().Add(adminRequestPatience / 2)
	for i, conn := range idle[:adminSlots] {
		_ = conn.SetReadDeadline(deadline)
		if _, err := io.ReadAll(conn); err != nil {
			t.Fatalf("idle socket %d is still held: %v", i, err)
		}
	}
}

func TestALongRequestAtTheAdminPortIsRefused(t *testing.T) {
	status := statusOf(t, startAdminServer(t), "/"+strings.Repeat("a", 4*maxAdminHeaderBytes))
	if status != http.StatusRequestHeaderFieldsTooLarge {
		t.Fatalf("got %d", status)
	}
}
