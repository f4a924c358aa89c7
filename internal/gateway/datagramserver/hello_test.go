package datagramserver

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

func TestAShortHelloDrawsAtMostThreeTimesItsSizeWhateverTheChain(t *testing.T) {
	const usualCertificate = 600 // one from init has 410 bytes, and about 25 more for each name
	for length := 400; length < 2600; length += 13 {
		r := newRig()
		certificate := r.backend.Certificate()
		certificate.Certificate = [][]byte{make([]byte, length)}
		r.keepHouse(time.Now().Add(time.Minute))
		hello := datagram.NewHello(datagram.ID{})
		replies, size := r.send(hello)
		if size > datagram.Amplification*len(hello) || length <= usualCertificate && replies[0].Kind != datagram.Key {
			t.Fatalf("with a certificate of %d bytes, it drew %d bytes of kind %d", length, size, replies[0].Kind)
		}
		datagram.SetCookie(hello, replies[0].Cookie)
		if replies, size = r.send(hello); replies[0].Kind != datagram.Key || size < length {
			t.Fatalf("with a certificate of %d bytes, a cookie drew %d bytes", length, size)
		}
	}
}

func TestOneCookieDrawsOnlyAFewKeys(t *testing.T) {
	r, hello := newRig(), datagram.NewHello(datagram.ID{})
	replies, _ := r.send(hello)
	datagram.SetCookie(hello, replies[0].Cookie)
	for second := range 2 {
		keys := 0
		for range 1000 {
			if replies, _ = r.send(hello); replies[0].Kind == datagram.Key {
				keys++
			} else if len(replies) != 1 || replies[0].Kind != datagram.Retry {
				t.Fatalf("it drew %d datagrams of kind %d", len(replies), replies[0].Kind)
			}
		}
		if keys == 0 || keys > 10 {
			t.Fatalf("in second %d, one cookie drew %d Keys", second, keys)
		}
		r.keepHouse(time.Now())
	}
}
