package datagramserver_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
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
