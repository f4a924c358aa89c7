package datagramserver

import (
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

var (
	acceptance = dispatch.Reply{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Accepted: dispatch.Acceptance{Deadline: 1}}
	// certification is far longer than any notice.
	certification = dispatch.Reply{Outcome: pb.Outcome_OUTCOME_CERTIFIED, Accepted: acceptance.Accepted, Proof: make([]byte, 1000)}
)

func (r rig) exchange() *Exchange {
	return &Exchange{server: r.Server, born: time.Now(), first: listener{proven: true}}
}

// proofsSent counts the copies of certification that send adds to a batch.
func (r rig) proofsSent(send func(*batch)) (proofs int) {
	out := r.newBatch()
	send(out)
	return len(out.bytes) / len(certification.Proof)
}

// writeAll does a writer's work for all that the outbox lets go now.
func (r rig) writeAll() (proofs int) {
	return r.proofsSent(func(out *batch) {
		for _, x := range r.outbox.take(nil, time.Now()) {
			x.push(out, time.Now())
		}
	})
}

// askAgain sweeps x as the table does, and then repeats its request.
func (r rig) askAgain(x *Exchange, a arrival) (proofs int) {
	x.over(time.Now())
	return r.proofsSent(func(out *batch) { x.repeat(a, out, time.Now()) })
}

func TestAProofThatCatchesUpWithItsNoticeIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		x := r.exchange()
		x.Deliver(acceptance)
		x.Deliver(certification)
		if proofs := r.writeAll(); proofs != 1 {
			t.Fatalf("it was sent %d times", proofs)
		}
	})
}

func TestAProofIsKeptUntilItsPhoneCanHaveAskedAgain(t *testing.T) {
	for name, loseTheProof := range map[string]func(rig, *Exchange){
		"it waited long in the outbox": func(r rig, x *Exchange) {
			x.Deliver(certification)
			time.Sleep(2 * linger)
			r.writeAll()
			time.Sleep(linger / 2)
		},
		"a late round's notice asked for a long wait": func(r rig, x *Exchange) {
			time.Sleep(datagram.MaxExpect)
			r.askAgain(x, arrival{})
			x.Deliver(certification)
			r.writeAll()
			time.Sleep(datagram.MaxExpect + linger/2)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig()
			x := r.exchange()
			x.Deliver(acceptance)
			r.writeAll()
			loseTheProof(r, x)
			if r.askAgain(x, arrival{}) != 1 {
				t.Errorf("%s: the proof is gone", name)
			}
			if time.Sleep(linger); !x.over(time.Now()) {
				t.Errorf("%s: the proof is kept too long", name)
			}
		})
	}
}

func TestOnlyAProofThatLeftCountsAsLostAndOnlyOnce(t *testing.T) {
	for proven, want := range map[bool]int{true: 1, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig()
			x := r.exchange()
			x.first = listener{proven: proven, credit: 100} // without a cookie, only a Retry can be sent
			x.Deliver(certification)
			r.writeAll()
			if r.askAgain(x, arrival{proven: true}) != 1 || r.outbox.pace.askedAgain != want {
				t.Errorf("proven %v: no proof was sent, or %d count as lost", proven, r.outbox.pace.askedAgain)
			}
			if r.askAgain(x, arrival{}); r.outbox.pace.askedAgain > 1 {
				t.Errorf("proven %v: it counts twice", proven)
			}
		})
	}
}

func TestARepeatThatCrossesItsProofShowsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		x := r.exchange()
		x.trip = 60 * millisecond
		x.Deliver(certification)
		r.writeAll()
		for want := range 2 {
			time.Sleep(40 * millisecond)
			if r.askAgain(x, arrival{}); r.outbox.pace.askedAgain != want {
				t.Errorf("%d count as lost, want %d", r.outbox.pace.askedAgain, want)
			}
		}
	})
}

// Admission takes proofs that wait for half a round, under a rising load, for a shortage of cores.
func TestThePaceAloneNeverLooksLikeAnOverload(t *testing.T) {
	for _, round := range []time.Duration{50 * millisecond, time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s := new(Server)
			s.outbox.open(round)
			const late, each = 4, 20_000
			start := time.Now()
			time.Sleep(late * round)
			go func() { // the late rounds come one on top of another
				for i := range late * each {
					s.outbox.addProof(&Exchange{born: start.Add(time.Duration(i) * round / each), finalAt: time.Now()})
					if i%each == each-1 {
						time.Sleep(round / 5)
					}
				}
			}()
			for sent := 0; sent < late*each; {
				<-s.outbox.ready
				if waited, _ := s.Unsent(); waited > 2*paceStep {
					t.Errorf("with rounds of %v, a proof has waited %v", round, waited)
				}
				sent += len(s.outbox.take(nil, time.Now()))
			}
			time.Sleep(round)
		})
	}
}
