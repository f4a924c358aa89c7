package datagramserver_test

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/datagram"
)

// warm certifies a round each second, and sends enough spends for the gateway to know when proofs are due.
// It returns just after a round, with no datagram on record.
func (a *air) warm() {
	a.Every(time.Second, a.Certify)
	var phones sync.WaitGroup
	for i := range 200 {
		phones.Go(func() {
			_, _ = a.client(client.Options{}).Spend(a.t.Context(), a.Spend(fmt.Sprint("warm", i), "payload"))
		})
		time.Sleep(10 * time.Millisecond)
	}
	phones.Wait()
	a.with(func() { a.packets, a.submits = nil, 0 })
}

func TestASpendAtABusyGatewayIsFourDatagrams(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.warm()
		result, _ := a.spend(a.client(client.Options{}), 1, client.Certified)
		a.with(func() {
			if len(a.packets) != 4 || result.Deadline == 0 {
				t.Errorf("it took %d datagrams, and its deadline is %d", len(a.packets), result.Deadline)
			}
		})
	})
}

func TestAnyOneLossCostsAQuietSpendLittle(t *testing.T) {
	// The forecast has a margin of 60 ms, and is good to a thirty-second of a round.
	const untilTheRound, forecastError = 700 * time.Millisecond, 92 * time.Millisecond
	for nth := range 4 {
		scenario(t, 1, func(t *testing.T, a *air) {
			a.warm()
			time.Sleep(time.Second - untilTheRound)
			a.loseNth(nth, func(packet) bool { return true })
			_, took := a.spend(a.client(client.Options{}), 1, client.Certified)
			a.within(fmt.Sprint("a spend that lost datagram ", nth), took, untilTheRound+forecastError+2*roundTrip+slack)
			a.wantSubmits(1)
		})
	}
}

func TestAPhoneThatWaitsForItsAcceptanceIsNotQuiet(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.warm()
		began := time.Now()
		if result, err := a.client(client.Options{}).Submit(t.Context(), a.Spend(1, "payload")); err != nil || result.Outcome != client.Accepted {
			t.Fatal(result, err)
		}
		a.within("the acceptance", time.Since(began), 2*roundTrip+slack)
	})
}

func TestALinkThatPassesOnlyHellosIsLeftThoughTheGatewayIsBusy(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.warm()
		a.setLoss(func(f packet) bool { return f.Kind == datagram.Request })
		_, took := a.spend(a.client(client.Options{}), 1, client.Certified)
		a.within("the spend", took, 2*time.Second+slack)
	})
}

func TestAFloodOfHellosDrawsFewRemindersAndPhonesGetNotices(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.warm()
		const hellos = 10_000
		for i := range hellos {
			a.send(stranger, gateway0, datagram.NewHello(datagram.ID{byte(i), byte(i >> 8)}))
			time.Sleep(2 * time.Second / hellos)
		}
		a.spend(a.client(client.Options{}), 1, client.Certified)
		sent, got := a.bytesOf(stranger)
		if reminders := len(a.seen(datagram.Reminder)); reminders == 0 || reminders > hellos/8 || got > datagram.Amplification*sent {
			t.Errorf("%d bytes of Hellos drew %d, with %d reminders", sent, got, reminders)
		}
		if answers := a.seen(datagram.Answer); len(answers) != 2 || answers[0].isProof() {
			t.Errorf("the phone got %d answers, want a notice and a proof", len(answers))
		}
	})
}

// The gateway answers a spend that is already certified at once, and so would never send a notice.
func TestALostAnswerThatWaitedForNoRoundCostsOneRoundTrip(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.warm()
		a.spend(a.client(client.Options{}), 1, client.Certified)
		a.loseNth(0, packet.isProof)
		_, took := a.spend(a.client(client.Options{}), 1, client.Certified)
		a.within("the second spend", took, 3*roundTrip+2*slack)
	})
}

func TestALostRefusalCostsAQuietSpendOneRoundTrip(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.warm()
		a.loseNth(0, func(f packet) bool { return f.Kind == datagram.Answer })
		a.Do(func() { a.Shards[0].Refusing = wire.Full })
		_, took := a.spend(a.client(client.Options{}), 1, client.Refused)
		a.within("the refusal", took, 3*roundTrip+2*slack)
	})
}

func TestAPhoneThatCannotWaitForTheRoundStillLearnsItsDeadline(t *testing.T) {
	for _, limits := range [][2]time.Duration{{500 * time.Millisecond, time.Hour}, {time.Hour, 500 * time.Millisecond}} {
		scenario(t, 1, func(t *testing.T, a *air) {
			a.warm()
			ctx, cancel := context.WithTimeout(t.Context(), limits[0])
			defer cancel()
			result, _ := a.client(client.Options{Timeout: limits[1]}).Spend(ctx, a.Spend(1, "payload"))
			if result.Outcome != client.Unknown || result.Deadline == 0 {
				t.Errorf("with the limits %v it is %v, with the deadline %d", limits, result.Outcome, result.Deadline)
			}
		})
	}
}

// Only the loss of a Request and of its Reminder costs the round: the phone then waits as its Key said.
func TestAnyTwoLossesLoseNoQuietSpend(t *testing.T) {
	for lost := range 1 << 6 {
		if bits.OnesCount(uint(lost)) != 2 {
			continue
		}
		scenario(t, 1, func(t *testing.T, a *air) {
			a.warm()
			time.Sleep(100 * time.Millisecond)
			rest := lost << 1
			a.setLoss(func(packet) bool { rest >>= 1; return rest&1 == 1 })
			limit := 1300 * time.Millisecond
			if lost == 0b1100 {
				limit = 2 * time.Second
			}
			result, took := a.spend(a.client(client.Options{}), 1, client.Certified)
			a.within(fmt.Sprintf("a spend that lost the datagrams %06b, from the right,", lost), took, limit)
			if a.wantSubmits(1); result.Deadline == 0 {
				t.Error("it has no deadline")
			}
		})
	}
}

func TestASlowAcceptanceDrawsNoNoticeForAQuietSpend(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.warm()
		held := false
		a.Do(func() {
			a.Lose = func(from, to string, m any) bool {
				_, late := m.(*wire.Answers)
				if late = late && !held; late {
					held = true
					time.AfterFunc(300*time.Millisecond, func() { a.Arrive(from, to, m) })
				}
				return late
			}
		})
		a.spend(a.client(client.Options{}), 1, client.Certified)
		if answers, requests := len(a.seen(datagram.Answer)), len(a.seen(datagram.Request)); answers != 1 || requests != 1 {
			t.Errorf("it took %d requests and %d answers", requests, answers)
		}
	})
}

func TestASurgeIsQuietBeforeItsFirstProof(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		const phones, early = 1000, 64                   // those come before the surge shows. They ask twice more, and get three notices and two parts
		time.AfterFunc(2500*time.Millisecond, a.Certify) // a slow committee
		var crowd sync.WaitGroup
		for i := range phones {
			crowd.Go(func() { a.spend(a.client(client.Options{}), i, client.Certified) })
			time.Sleep(500 * time.Microsecond)
		}
		crowd.Wait()
		if requests, answers := len(a.seen(datagram.Request)), len(a.seen(datagram.Answer)); requests > phones+2*early || answers > phones+5*early {
			t.Errorf("%d phones sent %d requests, and got %d answers", phones, requests, answers)
		}
	})
}
