package joining

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestALineThatIsCutOrChangedIsRefused(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "machine")
	f, err := Create(dir, Spec{Name: "db1", Host: "db1.internal", Ports: roster.PortsFor(7400, 2)})
	if err != nil {
		t.Fatal(err)
	}
	_, text, err := f.Line()
	_, word, _ := strings.Cut(text, LinePrefix)
	l, errParse := ParseLine(word)
	if err != nil || errParse != nil || len(l.Keys) != 2 || l.Machine.Key != f.Machine().Key {
		t.Fatal(l, err, errParse)
	}
	if key, founding, err := f.Offered(l.Keys[1][:]); key == nil || !founding || err != nil {
		t.Errorf("it lacks a key of its own line: %v", err)
	}
	if again, _, _ := f.Line(); !slices.Equal(again.Keys, l.Keys) {
		t.Error("a second line has other keys")
	}
	for i := range len(word) - 1 { // the last character has bits to spare
		other := "A"
		if word[i] == 'A' {
			other = "B"
		}
		for _, bad := range []string{word[:i], word[:i] + other + word[i+1:]} {
			if _, err := ParseLine(bad); err == nil {
				t.Fatalf("took %s", bad)
			}
		}
	}
	if _, err := Create(dir, f.Spec); err == nil {
		t.Error("made a machine's keys twice")
	}
}
