package cli

import (
	"bytes"
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenARetiredKeyLearnsOfNoLaterChange(t *testing.T) {
	known.Skip(t)
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		thief := u.newForger("net/gateway-1")
		u.run(0, "gateway remove --dir net --node gateway-1")
		u.run(0, "archive set --dir net --archive hidden-place")
		if shown, _ := thief.transport.AskDismissal(t.Context(), thief.Roster.Certifiers()[0]); bytes.Contains(shown, []byte("hidden-place")) {
			t.Error("it is shown the archive's new place")
		}
	})
}
