package wire

import "keelstone.example/keelstone/proof"

func init() { Register[Witnessed]() }

// Witnessed shows a certifier a certified round that a client holds, and that the gateway does not build on.
type Witnessed struct {
	Round proof.Checkpoint
	// Rival, if set, is a certified round that cannot be on one chain with Round.
	Rival *proof.Checkpoint
}

// Rounds returns the one or two checkpoints.
func (m *Witnessed) Rounds() []proof.Checkpoint {
	if m.Rival == nil {
		return []proof.Checkpoint{m.Round}
	}
	return []proof.Checkpoint{m.Round, *m.Rival}
}
