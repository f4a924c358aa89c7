package conns

import (
	"net/http"
	"net/netip"
	"testing"
)

func TestOnlyTrustedProxiesNameAClient(t *testing.T) {
	trusted, peer := proxies{netip.MustParsePrefix("10.0.0.0/8")}, netip.MustParseAddr("10.0.0.1")
	for _, c := range []struct {
		proxy   bool
		headers []string
		want    string
	}{
		{false, []string{"192.0.2.1"}, "10.0.0.1"},
		{true, nil, "10.0.0.1"},
		{true, []string{"192.0.2.1"}, "192.0.2.1"},
		{true, []string{"198.51.100.7, 192.0.2.1:5000, 10.0.0.2"}, "192.0.2.1"},
		{true, []string{"198.51.100.7", "::ffff:192.0.2.1"}, "192.0.2.1"},
		{true, []string{"2001:db8::1:2"}, "2001:db8::"},
		{true, []string{"10.0.0.3, 10.0.0.2"}, "10.0.0.3"},
		{true, []string{"198.51.100.7, unknown"}, "10.0.0.1"},
	} {
		r := &http.Request{Header: http.Header{"X-Forwarded-For": c.headers}}
		if got := (&Conn{all: &table{proxies: trusted}, address: peer, proxy: c.proxy}).ClientOf(r); got.String() != c.want {
			t.Errorf("%v, %q: got %v, want %s", c.proxy, c.headers, got, c.want)
		}
	}
}
