package config

import "fmt"

// AdminOn says on which interfaces new nodes serve their admin ports.
type AdminOn string

// The zero AdminOn is AdminOnLoopback.
const (
	AdminOnLoopback AdminOn = "loopback"
	// AdminOnHost is the address by which other nodes know the machine.
	AdminOnHost AdminOn = "host"
	AdminOnAll  AdminOn = "all"
)

// MarshalText implements encoding.TextMarshaler.
func (a AdminOn) MarshalText() ([]byte, error) { return []byte(a), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *AdminOn) UnmarshalText(text []byte) error {
	switch choice := AdminOn(text); choice {
	case AdminOnLoopback, AdminOnHost, AdminOnAll:
		*a = choice
		return nil
	}
	return fmt.Errorf("%q is not loopback, host or all", text)
}

// Host returns what a node on the named machine listens on.
func (a AdminOn) Host(machine string) string {
	switch a {
	case AdminOnHost:
		return machine
	case AdminOnAll:
		return ""
	default:
		return "127.0.0.1"
	}
}
