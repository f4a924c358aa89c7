//go:build !faults

package sequencer

import "keelstone.example/keelstone/internal/cluster/roster"

// lies is empty without the faults build tag.
type lies struct{}

func (lies) proposing(*Sequencer, *sealedRound)    {}
func (lies) overhear(*Sequencer, roster.Node, any) {}
