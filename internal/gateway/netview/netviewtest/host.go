// Package netviewtest has a host for tests of a gateway's logic.
package netviewtest

import (
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
)

// Host sends nothing, and its clock stands where a test puts it.
type Host struct{ At time.Duration }

// Now is always the test chains' genesis.
func (*Host) Now() time.Time { return chaintest.GenesisTime }

// Elapsed returns At.
func (h *Host) Elapsed() time.Duration { return h.At }

// Send loses the message.
func (*Host) Send(string, any) {}
