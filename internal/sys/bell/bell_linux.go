package bell

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Bell is an epoll set that Go watches. It holds one descriptor, and rings once each time that it is armed.
type Bell struct {
	set     *os.File
	raw     syscall.RawConn
	watched int
}

// New returns the bell of a descriptor, which must outlast it.
func New(watched int) (*Bell, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(set, true), unix.EpollCtl(set, unix.EPOLL_CTL_ADD, watched, new(unix.EpollEvent)))
	b := &Bell{set: os.NewFile(uintptr(set), "bell"), watched: watched}
	if err = errors.Join(err, b.set.SetReadDeadline(time.Time{})); err != nil { // that fails unless Go watches it
		b.Close()
		return nil, err
	}
	b.raw, _ = b.set.SyscallConn() // fails only without a file
	return b, nil
}

// Wait returns when the descriptor can be read. It fails only once the bell is closed.
func (b *Bell) Wait() error {
	return b.raw.Read(func(set uintptr) (rung bool) {
		events := [1]unix.EpollEvent{{Events: unix.EPOLLIN | unix.EPOLLONESHOT}}
		_ = unix.EpollCtl(int(set), unix.EPOLL_CTL_MOD, b.watched, &events[0]) // both are open
		count, _ := unix.EpollWait(int(set), events[:], 0)                     // with no wait, nothing interrupts it
		return count > 0
	})
}

// Close makes Wait fail.
func (b *Bell) Close() error { return b.set.Close() }
