package prove

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/shard/answer"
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

func TestOnlyTheOldestEntryIsSharedAmongJobs(t *testing.T) {
	const each = 2*urgentProofs + 1
	var q deliveries
	var asked, taken uint64
	asks := func() (all []answer.Ask) {
		for range each {
			all = append(all, answer.Ask{Origin: answer.Origin{Tag: asked}})
			asked++
		}
		return all
	}
	for _, logged := range []time.Duration{0, 200 * time.Millisecond} {
		q.add(delivery{asks: asks}, logged, time.Second, time.Second)
	}
	var sizes, ended []int
	for len(q.waiting) > 0 {
		job, done := q.take()
		sizes, ended = append(sizes, len(job)), append(ended, len(done))
		for _, a := range job {
			if a.Tag != taken {
				t.Fatalf("spend %d came in place of %d", a.Tag, taken)
			}
			taken++
		}
	}
	if !slices.Equal(sizes, []int{urgentProofs, urgentProofs, 1, each}) || !slices.Equal(ended, []int{0, 0, 1, 1}) {
		t.Errorf("jobs of %v proofs ended %v entries", sizes, ended)
	}
}

func TestOnlyProofsWithTimeInHandGiveWay(t *testing.T) {
	const ms = time.Millisecond
	for decided, want := range map[time.Duration][]bool{
		900 * ms:  {false, false, true, true},
		1300 * ms: {false, false, false, true},
		3000 * ms: {false, false, false, false},
	} {
		var q deliveries
		for i, logged := range []time.Duration{0, 50 * ms, 200 * ms, 800 * ms} {
			if q.add(delivery{}, logged, decided, time.Second); q.waiting[i].young != want[i] {
				t.Errorf("logged at %v and decided at %v: giving way is %v", logged, decided, !want[i])
			}
		}
	}
}
