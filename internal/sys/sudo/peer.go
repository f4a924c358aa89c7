//go:build linux || darwin

package sudo

import (
	"fmt"
	"net"
	"syscall"
)

// PeerCheck is for a file that names sockets. It returns what applies the rule to a connection
// to one of them: root talks, on a user's word, only to a program of that user's.
func PeerCheck(path string) (func(net.Conn) error, error) {
	if !applies(path) {
		return anyPeer, nil
	}
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	owner := info.Sys().(*syscall.Stat_t).Uid
	if owner == 0 {
		return anyPeer, nil
	}
	return func(conn net.Conn) error {
		raw, err := conn.(syscall.Conn).SyscallConn()
		if err != nil {
			return err
		}
		var peer uint32
		if failure := raw.Control(func(fd uintptr) { peer, err = peerOf(int(fd)) }); failure != nil {
			return failure
		}
		if err == nil && peer != owner {
			err = fmt.Errorf("user %d runs it, and root does not go there on the word of %s, which is user %d's", peer, path, owner)
		}
		return err
	}, nil
}

func anyPeer(net.Conn) error { return nil }
