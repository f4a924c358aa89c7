package intake

import "keelstone.example/keelstone/internal/gateway/admission"

// Room says whether phones should take turns, and how fast to call them.
func (in *Intake) Room() admission.Room {
	const unbounded = 1 << 20
	pace := min(max(in.Rate(), 64), unbounded)
	return admission.Room{Open: !in.Strained(), Pace: pace, Usual: pace}
}
