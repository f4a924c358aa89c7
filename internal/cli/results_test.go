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
