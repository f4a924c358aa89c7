package proof_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
)

func TestAMinutesRoundsTakeAMinuteAndAreSixtyAtLeast(t *testing.T) {
	for length, want := range map[time.Duration]uint64{
		250 * time.Millisecond: 240, 700 * time.Millisecond: 86, time.Second: 60, 5 * time.Second: 60,
	} {
		if got := (&proof.Network{RoundLength: length}).Rounds(time.Minute); got != want {
			t.Errorf("a minute is %d rounds of %v, want %d", got, length, want)
		}
	}
}
