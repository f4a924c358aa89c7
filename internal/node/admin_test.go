package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
)

func TestProfilesAreServedOnlyToThisMachine(t *testing.T) {
	handler := localOnly(func(http.ResponseWriter, *http.Request) {})
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, netip.MustParseAddrPort("192.0.2.1:7402"))
	for from, want := range map[string]int{
		"127.0.0.1:5000": http.StatusOK, "[::1]:5000": http.StatusOK, "192.0.2.1:5000": http.StatusOK,
		"192.0.2.2:5000": http.StatusForbidden, "": http.StatusForbidden,
	} {
		request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "/debug/pprof/", nil), httptest.NewRecorder()
		request.RemoteAddr = from
		handler(response, request)
		if response.Code != want {
			t.Errorf("from %q: %d, want %d", from, response.Code, want)
		}
	}
}
