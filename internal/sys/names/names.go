// Package names looks up hosts so that a slow name server costs its time once, and not at each connection.
//
// The system asks its second server after 5 s, which is longer than a caller waits, and a
// lookup that is cancelled starts again at the first. So a lookup here outlives its caller.
package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// Patience is enough for the system to pass one silent server.
	Patience = 8 * time.Second
	// A host's last addresses are used once a lookup has taken slowAfter.
	slowAfter  = 250 * time.Millisecond
	giveUpTime = time.Minute
)

// Book holds each host's last addresses. It is safe for concurrent use, and its zero value asks the system.
type Book struct {
	ask func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*lookup // the newest of each
}

type lookup struct {
	began   time.Time
	earlier []netip.Addr
	// The rest is set before done is closed.
	done      chan struct{}
	addresses []netip.Addr
	err       error
}

// LookUp returns at least one address, which the caller must not change.
func (b *Book) LookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	if literal, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{literal}, nil
	}
	l := b.start(host)
	var slow <-chan time.Time
	if l.earlier != nil {
		slow = time.After(slowAfter - time.Since(l.began))
	}
	select {
	case <-l.done:
		return l.addresses, l.err
	case <-slow:
		return l.earlier, nil
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer in time", Name: host, IsTimeout: true}
	}
}

// start returns the lookup that is under way, or a new one.
func (b *Book) start(host string) *lookup {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	if last := b.hosts[host]; last != nil {
		select {
		case <-last.done:
			l.earlier = last.addresses
		default:
			return last
		}
	}
	if b.hosts == nil {
		b.hosts = map[string]*lookup{}
	}
	if b.ask == nil {
		b.ask = net.DefaultResolver.LookupNetIP
	}
	b.hosts[host] = l
	go l.run(b.ask, host)
	return l
}

// run keeps the earlier addresses unless a server says that there are none.
func (l *lookup) run(ask func(context.Context, string, string) ([]netip.Addr, error), host string) {
	defer close(l.done)
	ctx, cancel := context.WithTimeout(context.Background(), giveUpTime)
	defer cancel()
	l.addresses, l.err = ask(ctx, "ip", host)
	if failure, ok := errors.AsType[*net.DNSError](l.err); ok && !failure.IsNotFound && l.earlier != nil {
		l.addresses, l.err = l.earlier, nil
	}
}
