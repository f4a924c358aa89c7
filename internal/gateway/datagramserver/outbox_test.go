package datagramserver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const millisecond, testPace = time.Millisecond, 25_000

// queueRound gives an outbox the proofs of a round that has just been certified, in no order.
func queueRound(proofs int) *outbox {
	o, now := new(outbox), time.Now()
	o.open(time.Second)
	o.pace.proofs = testPace
	time.Sleep(time.Second)
	for _, i := range rand.Perm(proofs) {
		o.addProof(&Exchange{born: now.Add(time.Duration(i) * time.Second / time.Duration(proofs)), finalAt: time.Now()})
	}
	return o
}

// drain is a writer that takes no time.
func (o *outbox) drain(count int) (taken []*Exchange, took time.Duration) {
	began := time.Now()
	for len(taken) < count {
		<-o.ready
		taken = o.take(taken, time.Now())
	}
	return taken, time.Since(began)
}

func TestProofsLeaveOldestFirstAtThePaceButAreNeverHeldForLong(t *testing.T) {
	for proofs, want := range map[int]time.Duration{50: 0, testPace / 5: 200 * millisecond, 4 * testPace: 600 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			taken, took := queueRound(proofs).drain(proofs)
			if !slices.IsSortedFunc(taken, func(a, b *Exchange) int { return a.born.Compare(b.born) }) {
				t.Errorf("%d proofs left out of order", proofs)
			}
			if took > want+paceStep || took < want-3*paceStep {
				t.Errorf("%d proofs took %v, want %v", proofs, took, want)
			}
		})
	}
}

func TestOtherRepliesPassTheProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, notice := queueRound(10_000), new(Exchange)
		o.drain(1000)
		o.addPrompt(notice)
		if taken, took := o.drain(1); taken[0] != notice || took > 0 {
			t.Fatalf("it was not sent at once, but after %v", took)
		}
	})
}

func TestThePaceFindsWhatALinkCarriesWhateverItsRadioLoses(t *testing.T) {
	const proofs = 10_000
	for _, c := range []struct{ carries, radio float64 }{{20_000, 0.02}, {60_000, 0}, {60_000, 0.1}, {1e6, 0.02}} {
		p := pace{proofs: firstPace}
		for second := range 200 {
			p.sent, p.askedAgain = proofs, int(proofs*(c.radio+max(1-c.carries/p.proofs, 0)))
			p.nextSecond()
			want := min(c.carries, proofs/quickEnough.Seconds())
			if second > 100 && (p.proofs < 0.85*want || p.proofs > 1.15*want) {
				t.Fatalf("%+v: the pace is %.0f in second %d", c, p.proofs, second)
			}
		}
	}
}

func TestThePaceComesBackSoonAfterASpellOfLoss(t *testing.T) {
	const proofs, before = 5000, 80_000
	p := pace{proofs: before}
	for _, loss := range []float64{0.02, 0.02, 0.4, 0.4, 0.4, 0.02, 0.02, 0.02, 0.02} {
		p.sent, p.askedAgain = proofs, int(proofs*loss)
		p.nextSecond()
	}
	if p.proofs < before/2 || p.proofs > before {
		t.Fatalf("four seconds later the pace is %.0f", p.proofs)
	}
}

func TestOneBadSecondAtTheStartDoesNotKeepThePaceLow(t *testing.T) {
	const proofs = 7500
	p := pace{proofs: firstPace}
	for second := range 12 {
		p.sent, p.askedAgain = proofs, proofs/100
		if second == 1 {
			p.askedAgain *= 10
		}
		p.nextSecond()
	}
	if hold := proofs * p.gap(); hold > 2*quickEnough {
		t.Fatalf("ten seconds later, a round's proofs take %v", hold)
	}
}

func TestAProofIsForecastByTheSpendsOfEarlierRounds(t *testing.T) {
	const closesAt = 400 * millisecond // in each second
	for _, certify := range []time.Duration{90 * millisecond, 1500 * millisecond, 3 * time.Second} {
		f := forecast{origin: time.Now(), round: time.Second}
		wait := func(at time.Duration) time.Duration {
			return time.Second - (at+time.Second-closesAt)%time.Second + certify
		}
		if got, known := f.wait(f.origin); known || got != time.Second+certifyTime {
			t.Fatalf("with nothing to go by, it expects %v", got)
		}
		for now := time.Duration(0); now < 20*time.Second; now += millisecond {
			for at := max(now-certify-time.Second, 0); at <= now; at += millisecond {
				if at+wait(at) == now {
					f.note(f.origin.Add(at), wait(at))
				}
			}
			nearTheClose := wait(now)-certify < 2*time.Second/slotsInRound // it may miss that round
			expected, _ := f.wait(f.origin.Add(now))
			early := expected - wait(now)
			if now > 10*time.Second && (early < forecastMargin || early > 100*millisecond && !nearTheClose && wait(now)-certify < 960*millisecond) {
				t.Fatalf("certifying in %v, the proof of a spend at %v comes %v before it is expected", certify, now, early)
			}
		}
	}
}
