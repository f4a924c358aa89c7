package prove

import (
	"testing"
	"time"
)

func TestProofsThatALateCommitteeReleasesTogetherAreNotLate(t *testing.T) {
	const tenth = time.Second / 10
	// longest returns the longest wait, if so many tenths of a second's spends are decided at once.
	longest := func(tenths int, each time.Duration) (wait time.Duration) {
		var q deliveries
		now := time.Minute
		for i := range tenths {
			q.add(delivery{}, time.Duration(i)*tenth, now, time.Second)
		}
		for ; len(q.waiting) > 0; q.waiting = q.waiting[1:] {
			now += each
			wait = max(wait, q.wait(now))
		}
		return wait
	}
	if round := longest(10, tenth/2); round != time.Second/2 {
		t.Errorf("one round's proofs waited %v", round)
	}
	if burst := longest(40, tenth/2); burst > time.Second/2+tenth {
		t.Errorf("four rounds' proofs, at twice the pace of their spends, waited %v", burst)
	}
	if slow := longest(40, 2*tenth); slow < 4*time.Second {
		t.Errorf("four rounds' proofs, at half the pace of their spends, waited only %v", slow)
	}
}
