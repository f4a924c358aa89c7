package intake

import "keelstone.example/keelstone/internal/gateway/admission"

// Room says how fast to call the phones that wait for a turn.
func (in *Intake) Room() admission.Room {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.controller.Room()
}
