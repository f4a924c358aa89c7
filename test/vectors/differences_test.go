package vectors

import (
	"encoding/json"
	"os"
	"testing"

	mutants "keelstone.example/keelstone/test/mutants/verdict"
)

// On each of these inputs the Go and TypeScript verifiers once differed. They were
// found by test/mutants, and are kept as found: -update does not write them.
func TestDifferences(t *testing.T) {
	data, err := os.ReadFile("differences.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []mutants.Case
	if err := json.Unmarshal(data, &cases); err != nil || len(cases) == 0 {
		t.Fatalf("%d cases: %v", len(cases), err)
	}
	for _, c := range cases {
		if err := c.Verify(world().Network); (err == nil) != c.Valid {
			t.Errorf("%s: want valid to be %v, and the verifier says: %v", c.Name, c.Valid, err)
		}
	}
}
