//go:build !linux

package paced

import (
	"errors"
	"net"
)

type socket struct{ stream }

func newSocket(*net.TCPConn) (*socket, error) { return nil, errors.ErrUnsupported }
