package paced

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/sys/bell"
	"keelstone.example/keelstone/internal/sys/prefetch"
)

// pollers are a group's. Writers have their own, so that they never wait for reads to be wanted.
type pollers struct {
	in, out *poller
	err     error
}

func (g *Group) startPollers() {
	in, inErr := newPoller(unix.EPOLLIN, g.Unwanted)
	out, outErr := newPoller(unix.EPOLLOUT, nil)
	g.pollers = pollers{in, out, errors.Join(inErr, outErr)}
}

// poller tells one direction of many sockets when it may have become ready.
//
// No thread waits on its epoll set, so a packet that arrives wakes none. It sleeps
// through a quiet time until its bell rings.
type poller struct {
	set      int
	bell     *bell.Bell
	event    uint32               // the one that it waits for
	unwanted func() time.Duration // may be nil

	mu      sync.Mutex
	watched []*direction // by descriptor
}

func newPoller(event uint32, unwanted func() time.Duration) (*poller, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &poller{set: set, event: event, unwanted: unwanted}
	if p.bell, err = bell.New(set); err != nil {
		unix.Close(set)
		return nil, err
	}
	go p.run()
	return p, nil
}

const endings = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

func (p *poller) add(fd int, d *direction) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watched = append(p.watched, make([]*direction, max(fd+1-len(p.watched), 0))...)
	p.watched[fd] = d
	changes := unix.EpollEvent{Events: p.event | endings | unix.EPOLLET, Fd: int32(fd)}
	return unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, fd, &changes)
}

// remove comes before the descriptor is closed. An event already taken may then
// reach the next socket with that number, which costs it only needless tries.
func (p *poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watched[fd] = nil
	_ = unix.EpollCtl(p.set, unix.EPOLL_CTL_DEL, fd, nil) // fails only if it was not added
}

func (p *poller) run() {
	events := make([]unix.EpollEvent, 1024)
	for {
		p.awaitWanted()
		count, _ := unix.EpollWait(p.set, events, 0) // with no wait, nothing interrupts it
		if count <= 0 {
			_ = p.bell.Wait() // it is never closed
			continue
		}
		p.tell(events[:count])
		if count < len(events) {
			time.Sleep(interval)
		}
	}
}

// awaitWanted sleeps until just before reads are of use. From then on there is one each interval, until they no longer are.
func (p *poller) awaitWanted() {
	if p.unwanted != nil {
		time.Sleep(p.unwanted() - readTime)
	}
}

func (p *poller) tell(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, event := range events {
		const ahead = 4
		if i+2*ahead < len(events) {
			prefetch.Of(p.watched[events[i+2*ahead].Fd])
			if d := p.watched[events[i+ahead].Fd]; d != nil {
				prefetch.Start(d.task, 1)
			}
		}
		d := p.watched[event.Fd]
		if d == nil {
			continue
		}
		if event.Events&endings != 0 {
			d.hungUp.Store(true)
		}
		d.tell()
	}
}
