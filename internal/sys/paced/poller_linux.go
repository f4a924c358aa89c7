package paced

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// poller tells sockets when they may have become ready. It lasts as long as the process.
//
// No thread waits on its epoll set, so a packet that arrives wakes none. To sleep
// through a quiet time, it has Go watch a second set, the bell. The bell holds only
// the first set, and rings once each time that it is armed.
type poller struct {
	set  int
	bell syscall.RawConn

	mu      sync.Mutex
	sockets map[int32]*socket // by descriptor
}

var sharedPoller = sync.OnceValues(func() (*poller, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, bellErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(setErr, bellErr, unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, set, new(unix.EpollEvent)))
	file := os.NewFile(uintptr(bell), "bell")
	if err == nil {
		err = file.SetReadDeadline(time.Time{}) // fails unless Go watches it
	}
	if err != nil {
		unix.Close(set)
		file.Close()
		return nil, err
	}
	p := &poller{set: set, sockets: map[int32]*socket{}}
	p.bell, _ = file.SyscallConn() // fails only without a file
	go p.run()
	return p, nil
})

const endings = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

func (p *poller) add(s *socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets[int32(s.fd)] = s
	changes := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | endings | unix.EPOLLET, Fd: int32(s.fd)}
	return unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, s.fd, &changes)
}

// remove comes before the descriptor is closed. An event already taken may then
// reach the next socket with that number, which costs it only needless tries.
func (p *poller) remove(s *socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, int32(s.fd))
	_ = unix.EpollCtl(p.set, unix.EPOLL_CTL_DEL, s.fd, nil) // fails only if adding it did
}

func (p *poller) run() {
	events := make([]unix.EpollEvent, 1024)
	for {
		count, _ := unix.EpollWait(p.set, events, 0) // with no wait, nothing interrupts it
		if count <= 0 {
			p.awaitAny(events)
			continue
		}
		p.tell(events[:count])
		if count < len(events) {
			time.Sleep(interval)
		}
	}
}

// awaitAny returns when the set has an event.
func (p *poller) awaitAny(space []unix.EpollEvent) {
	// Neither set is ever closed, and nothing else makes these fail.
	_ = p.bell.Read(func(bell uintptr) (rung bool) {
		_ = unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, p.set, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		count, _ := unix.EpollWait(int(bell), space, 0)
		return count > 0
	})
}

func (p *poller) tell(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		s := p.sockets[event.Fd]
		if s == nil {
			continue
		}
		if event.Events&endings != 0 {
			s.hungUp.Store(true)
		}
		if event.Events&(unix.EPOLLIN|endings) != 0 {
			s.in.tell()
		}
		if event.Events&(unix.EPOLLOUT|endings) != 0 {
			s.out.tell()
		}
	}
}
