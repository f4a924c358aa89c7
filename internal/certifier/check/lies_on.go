//go:build faults

package check

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/fault"
)

// lyingLoop drops, delays or spoils a checker's attestations. Its voter still hears that it is well.
type lyingLoop struct{ loop.Loop }

func withLies(l loop.Loop) loop.Loop { return lyingLoop{l} }

func (l lyingLoop) Send(to string, m any) {
	attestation, ok := m.(*wire.Attestation)
	delay := fault.Delay("checker.slow")
	switch {
	case !ok:
		l.Loop.Send(to, m)
	case fault.Active("checker.silent"):
	case fault.Active("checker.garbage"):
		spoiled := *attestation
		spoiled.Signature[0] ^= 1
		l.Loop.Send(to, &spoiled)
	case delay > 0:
		l.After(delay, func() { l.Loop.Send(to, m) })
	default:
		l.Loop.Send(to, m)
	}
}
