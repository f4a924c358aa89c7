//go:build faults

package transport

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/fault"
)

func TestCutOffLosesMessagesSilently(t *testing.T) {
	for _, name := range []string{"link.out", "link.in", "link.out." + certifier, "link.in." + leader} {
		c := newCluster(t)
		from, _ := c.start(leader)
		_, inbox := c.start(certifier)
		// With no body the fault would stay; "times" makes it take just the first message.
		control(t, http.MethodPut, name, `{"times": 1}`)
		from.Send(certifier, &wire.Ahead{Index: 1})
		from.Send(certifier, &wire.Ahead{Index: 2})
		if m := next[wire.Ahead](t, inbox, leader); m.Index != 2 {
			t.Errorf("%s: message %d got through", name, m.Index)
		}
		control(t, http.MethodDelete, name, "")
	}
}

func control(t *testing.T, method, name, body string) {
	w := httptest.NewRecorder()
	fault.Handler().ServeHTTP(w, httptest.NewRequest(method, "/faults/"+name, strings.NewReader(body)))
	if w.Code != http.StatusOK {
		t.Fatalf("%s %s: %s", method, name, w.Body)
	}
}
