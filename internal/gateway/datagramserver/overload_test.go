package datagramserver_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
)

// flood keeps a gateway's socket from emptying, until the returned function is called.
func (a *air) flood(gateway string) (stop func()) {
	p := a.gateways[gateway]
	p.junk.Store(true)
	a.send(p.address, gateway, nil) // wakes its reader
	time.Sleep(400 * time.Millisecond)
	return func() { p.junk.Store(false) }
}

// crowd is a flood of phones, and not of junk.
func (a *air) crowd(gateway string) (stop func()) {
	a.gateways[gateway].crowded.Store(true)
	return a.flood(gateway)
}

func TestASocketThatIsFullOfJunkSendsPhonesToHTTPS(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		defer a.flood(gateway0)()
		a.send(stranger, gateway0, datagram.NewHello(datagram.ID{}))
		time.Sleep(2 * roundTrip)
		if busy := a.seen(datagram.Busy); len(busy) != 1 || busy[0].Cookie[0] != datagram.TryHTTPS {
			t.Fatalf("got %v", busy)
		}
		a.spend(a.client(client.Options{}), 1, client.Certified, 900*time.Millisecond)
	})
}

func TestABackloggedGatewayRefusesANewPhoneInOneRoundTrip(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		stop := a.crowd("127.0.0.1:7400")
		defer stop()
		result, took := a.spend(a.client(client.Options{NewSpends: true}), 1, client.Refused)
		if result.Refusal != client.Overloaded || took > roundTrip+10*time.Millisecond || len(a.seen(datagram.Request)) > 0 || a.https > 0 {
			t.Fatalf("got %q after %v", result.Reason, took)
		}
	})
}

func TestAPhoneLeavesABusyGatewayForAnother(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		stop := a.crowd("127.0.0.1:7400")
		defer stop()
		for i := 0; len(a.seen(datagram.Busy)) == 0 && i < 64; i++ { // each starts at either
			a.spend(a.client(client.Options{}), i, client.Certified, 500*time.Millisecond)
		}
		if len(a.seen(datagram.Busy)) == 0 || a.https > 0 {
			t.Fatalf("no phone was turned away, or %d used HTTPS", a.https)
		}
	})
}

func TestBusyDoesNotSpeakForARequestThatHasLeft(t *testing.T) {
	scenario(t, 1, func(_ *testing.T, a *air) {
		p := a.gateways["127.0.0.1:7400"]
		p.crowded.Store(true)
		defer p.junk.Store(false)
		a.setLoss(func(f packet) bool {
			if f.Kind == datagram.Request {
				p.junk.Store(true)
			}
			return f.Kind == datagram.Answer
		})
		a.spend(a.client(client.Options{Calls: client.Datagrams, Timeout: 3 * time.Second}), 1, client.Unknown)
	})
}

func TestAGatewayThatCannotSendItsProofsAdmitsLess(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		var phones sync.WaitGroup
		for i := range 300 { // more than its writers take at once
			phones.Go(func() { _, _ = a.client(client.Options{}).Submit(t.Context(), a.Spend(i, "payload")) })
		}
		phones.Wait()
		p := a.gateways["127.0.0.1:7400"]
		p.slow.Store(true)
		a.Certify()
		time.Sleep(2 * time.Second)
		families, _ := prometheus.DefaultGatherer.Gather()
		at := slices.IndexFunc(families, func(f *dto.MetricFamily) bool { return f.GetName() == "keelstone_gateway_admitted_rate" })
		if rate := families[at].Metric[0].Gauge.GetValue(); rate > 500 {
			t.Errorf("it admits %v a second", rate)
		}
		p.slow.Store(false)
		time.Sleep(3 * time.Second)
	})
}
