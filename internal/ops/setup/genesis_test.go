package setup

import "testing"

// No round is dated before the genesis, so a fast clock here would date them all ahead.
func TestNoClockDatesTheGenesis(t *testing.T) {
	if operator, _ := made(t, options(t)); operator.Network.Genesis.Time != 0 {
		t.Errorf("it is dated %d", operator.Network.Genesis.Time)
	}
}
