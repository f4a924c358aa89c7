package datagramserver

import (
	"net/netip"
	"testing"
	"time"
	"unsafe"

	"keelstone.example/keelstone/internal/datagram"
)

// stepped is the same instant after the wall clock has been set. Package time has no call that makes one.
func stepped(t *testing.T, now time.Time, seconds int64) time.Time {
	const nanosecondBits = 30
	after := now
	*(*int64)(unsafe.Pointer(&after)) += seconds << nanosecondBits
	if after.Unix()-now.Unix() != seconds || after.Sub(now) != 0 {
		t.Fatal("the layout of time.Time has changed")
	}
	return after
}

func TestACookieKeepsItsAgeWhenTheClockIsSet(t *testing.T) {
	secret, phone := newCookieSecret(), netip.MustParseAddrPort("192.0.2.1:9")
	cookies, sent := secret.maker(), time.Now()
	m := datagram.Message{Cookie: cookies.issue(phone, datagram.ID{}, sent)}
	for _, step := range []int64{0, 1, -1, -13, 3600, -3600} {
		for _, want := range []time.Duration{60 * time.Millisecond, cookieLife, cookieLife + time.Second, 1 << 16 * time.Millisecond} {
			age, proven := cookies.age(phone, m, stepped(t, sent.Add(want), step))
			if proven != (want <= cookieLife) || proven && age != want {
				t.Errorf("after %v and a step of %d s: age %v, proven %v", want, step, age, proven)
			}
		}
	}
}
