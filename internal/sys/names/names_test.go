package names

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowServerCostsItsTimeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			takes   time.Duration
			answer  string
			failure error
		)
		book := Book{ask: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			select {
			case <-time.After(takes):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			if failure != nil {
				return nil, failure
			}
			return []netip.Addr{netip.MustParseAddr(answer)}, nil
		}}
		want := func(address string, within time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			got, err := book.LookUp(ctx, "node.test")
			if (address == "") != (err != nil) || err == nil && got[0].String() != address {
				t.Fatalf("got %v and %v, want %q", got, err, address)
			}
		}
		takes, answer = 5*time.Second, "192.0.2.1"
		want("", 3*time.Second)
		want("192.0.2.1", 3*time.Second)
		want("192.0.2.1", time.Second)

		time.Sleep(takes)
		synctest.Wait()
		takes, answer = time.Millisecond, "192.0.2.2"
		want("192.0.2.2", time.Second)
		failure = &net.DNSError{IsTemporary: true}
		want("192.0.2.2", time.Second)
		failure = &net.DNSError{IsNotFound: true}
		want("", time.Second)
	})
}
