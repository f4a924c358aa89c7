package proof

import "time"

// Rounds returns how many rounds take at least d, and no fewer than with rounds of one second.
// Use it for a limit that is counted in rounds and means a time, such as a spend's last round.
func (n *Network) Rounds(d time.Duration) uint64 {
	length := min(n.RoundLength, time.Second)
	return uint64((d + length - 1) / length)
}
