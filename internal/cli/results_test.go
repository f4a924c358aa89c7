package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"keelstone.example/keelstone/client"
)

func TestAScriptCanTellAnUnprovenExpiryFromATimeout(t *testing.T) {
	for _, unproven := range []bool{false, true} {
		text, err := json.Marshal(newStateResult(client.Result{Outcome: client.Unknown, Unproven: unproven}))
		if err != nil || strings.Contains(string(text), `"unproven":true`) != unproven {
			t.Errorf("unproven is %v, and the result is %s: %v", unproven, text, err)
		}
	}
}

func TestAReasonNamesItsKindOnce(t *testing.T) {
	for _, said := range []string{"no quorum: rounds are paused", "rounds are paused"} {
		if got := reason(client.Result{Refusal: client.NoQuorum, Reason: said}); got != "no quorum: rounds are paused" {
			t.Errorf("%q becomes %q", said, got)
		}
	}
}
