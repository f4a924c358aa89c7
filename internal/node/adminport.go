package node

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
)

// Bounds on the admin port. Its callers show no key, so each connection belongs
// to its host for life. This machine has slots and turns that no other can take.
const (
	adminSlots            = 128
	localCallsPerSecond   = 2000 // a backup asks for page after page
	remoteCallsPerSecond  = 100
	maxAdminHeaderBytes   = 8 << 10
	maxAdminBodyBytes     = 1 << 20 // the addresses of a profile, to be named
	adminRequestPatience  = 10 * time.Second
	adminResponsePatience = 30 * time.Second // a profile adds its own length
	adminIdlePatience     = 2 * time.Minute
)

// adminPort keeps each connection of the admin server in a lobby.
type adminPort struct {
	local, remote *lobby.Lobby
	guests        sync.Map // a *lobby.Guest for each net.Conn
}

type guestKey struct{}

// newAdminServer returns a server of handler at which no caller can crowd out another.
func newAdminServer(handler http.Handler) *http.Server {
	port := &adminPort{local: lobby.New(adminSlots, localCallsPerSecond), remote: lobby.New(adminSlots, remoteCallsPerSecond)}
	return &http.Server{
		Handler:        inTurn(http.MaxBytesHandler(handler, maxAdminBodyBytes)),
		ConnContext:    port.enter,
		ConnState:      port.leaveIfClosed,
		MaxHeaderBytes: maxAdminHeaderBytes,
		ReadTimeout:    adminRequestPatience,
		WriteTimeout:   adminResponsePatience,
		IdleTimeout:    adminIdlePatience,

		DisableGeneralOptionsHandler: true, // it would answer out of turn
	}
}

func (p *adminPort) enter(ctx context.Context, conn net.Conn) context.Context {
	room := p.remote
	if sameMachine(conn.RemoteAddr().String(), conn.LocalAddr().String()) {
		room = p.local
	}
	guest := room.Enter(conn)
	p.guests.Store(conn, guest)
	return context.WithValue(ctx, guestKey{}, guest)
}

func (p *adminPort) leaveIfClosed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		guest, _ := p.guests.LoadAndDelete(conn)
		guest.(*lobby.Guest).Leave()
	}
}

func inTurn(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		guest := r.Context().Value(guestKey{}).(*lobby.Guest)
		if err := guest.AwaitTurn(r.Context()); err != nil {
			http.Error(w, "too many callers", http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	}
}
