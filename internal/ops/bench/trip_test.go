package bench

import (
	"bytes"
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

func TestTripsAreReportedByCarrierAndMerge(t *testing.T) {
	var reports []*Report
	start := time.Now()
	for _, wait := range []time.Duration{time.Second, 2 * time.Second} {
		r := &Report{Version: reportVersion, Runs: append(Report{}.Runs, randomHash()), Start: start, Duration: time.Second, Seconds: make([]Second, 1)}
		for outcome, phone := range map[client.Outcome]trip{
			client.Certified: {carrier: byDatagram, hellos: 2, requests: 1},
			client.Conflict:  {carrier: byHTTPS},
			client.Unknown:   {carrier: byFallback, hellos: 3, heldBack: true},
		} {
			e := &expectation{kind: fresh, phone: true}
			r.update(e, (*Tally).countOffered)
			r.recordTrip(e, &phone)
			r.record(e, &client.Result{Outcome: outcome}, wait)
		}
		var file bytes.Buffer
		_ = r.Write(&file)
		read, err := ParseReport(file.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		reports = append(reports, read)
	}
	sum, err := Merge(reports...)
	if err != nil {
		t.Fatal(err)
	}
	p := sum.Summary().Phones
	if p.Offered != 6 || p.HeldBack != 2 || p.Repeats != (Repeats{Phones: 4, Hellos: 6}) || p.RepeatsPerRequest != 1.5 {
		t.Errorf("the phones' figures are %+v", p)
	}
	if f := p.Carriers["datagram"]; f.Offered != 2 || f.Certified != 2 || *f.P50 > 1005 || *f.P99 != 2000 {
		t.Errorf("by datagram: %v", f)
	}
	if f := p.Carriers["https"]; f.Offered != 2 || f.Conflicts != 2 {
		t.Errorf("by HTTPS: %v", f)
	}
	if f := p.Carriers["fallback"]; f.Unknown != 2 || f.P50 != nil {
		t.Errorf("after a fallback: %v", f)
	}
}

func TestFallbacksGetOnlyWhatBenchCanSpare(t *testing.T) {
	behind := false
	p := &crowd{files: 100, fallbacks: rate.NewLimiter(0, 2), behind: func() bool { return behind }}
	check := func(when string, want bool) {
		t.Helper()
		phone := new(trip)
		if got := p.mayFallBack(phone.attach(t.Context())); got != want || phone.heldBack == want || phone.carrier != byFallback {
			t.Errorf("%s: allowed is %v, and the trip %+v", when, got, phone)
		}
	}
	check("at first", true)
	behind = true
	check("while bench is late", false)
	behind = false
	p.open.Store(50)
	check("with half the files open", false)
	p.open.Store(0)
	check("with room again", true)
	check("over the rate", false)
}

// The socket has no reader, as if that were starved.
func TestAPhoneReadsItsSocketBeforeItTimesOut(t *testing.T) {
	gateway, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	go func() { // returns each Hello, which has the phone's ID
		for b := make([]byte, 2000); ; {
			n, from, err := gateway.ReadFrom(b)
			if err != nil {
				return
			}
			_, _ = gateway.WriteTo(b[:n], from)
		}
	}()
	opened, err := udp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	sockets, heard := &sharedSockets{all: []*sharedSocket{newSharedSocket(opened)}}, false
	phone, err := sockets.dial(new(trip).attach(t.Context()), gateway.LocalAddr().String(), func([]byte) { heard = true })
	if err != nil {
		t.Fatal(err)
	}
	_, _ = phone.Write(datagram.NewHello(datagram.ID{1}))
	for giveUp := time.Now().Add(10 * time.Second); !heard; time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the reply stayed in the socket")
		}
		phone.(interface{ CatchUp() }).CatchUp()
	}
}
