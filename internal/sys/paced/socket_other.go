//go:build !linux

package paced

import (
	"errors"
	"net"

	"keelstone.example/keelstone/internal/sys/runqueue"
)

type socket struct{ stream }

type pollers struct{}

func newSocket(*net.TCPConn, *Group) (*socket, error) { return nil, errors.ErrUnsupported }

func (*socket) serve(*runqueue.Queue, func(bool) error, []any) error { return errors.ErrUnsupported }
