package ballot

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/quick"
)

// mutants each take one rule out of the source. The bounds are enough to fork it.
var mutants = []struct{ rule, file, with, without, bounds string }{
	{"first header", "voter.go", "s.Lock.Compare(base) > 0", "false", "2x1"},
	{"parent check", "voter.go", "tipOf(parent.Header) != tip", "false", "1x2"},
	{"rank by ballot", "statement.go", "r.Ballot.Compare(other.Ballot), cmp", "cmp", "3x1"},
	{"rank by round", "statement.go", ", cmp.Compare(r.Round, other.Round)", "", "2x2"},
	{"one ballot a certificate", "statement.go", "e.statement(lockDomain, b)", "e.statement(lockDomain, proof.Ballot{})", "4x1"},
	{"promise check", "voter.go", "v.State.Promised() == Promise{b, v.Epoch.generation} && ", "", "2x1"},
	{"commit of ballot b", "voter.go", "p.Ballot != b", "false", "2x1"},
	{"skip within ballot b", "voter.go", "p.Base.Ballot == b && ", "", "2x2"},
	{"forward-only tips", "voter.go", " && p.Base.Block.Header.Round > tip.Round", "", "1x2"},
	{"one first header", "voter.go", "tip == (Tip{})", "p.Base.Ballot != b", "1x1"},
	{"statuses for a certified base", "voter.go", "p.Statuses); err != nil", "p.Statuses); err != nil && v.Epoch.Verify(&p.Base) == nil", "2x2"},
	{"locking", "voter.go", "v.State.Lock = p\n\treturn true", "return false", "2x1"},
}

func TestExploreFindsTheForkWithoutEachRule(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			source, err := os.ReadFile(m.file)
			if err != nil || strings.Count(string(source), m.with) != 1 {
				t.Fatalf("%s does not hold %q exactly once: update the mutant (%v)", m.file, m.with, err)
			}
			quick.Skip(t) // it compiles the package again for each rule
			t.Parallel()
			overlay := overlayFile(t, m.file, strings.Replace(string(source), m.with, m.without, 1))
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay,
				"-run", "^TestExplore$", ".", "-args", "-bounds", m.bounds).CombinedOutput()
			_, fork, found := strings.Cut(string(out), "fork after")
			if !found {
				t.Fatalf("no fork was found:\n%s", out)
			}
			fork, _, _ = strings.Cut(fork, "FAIL")
			t.Log("fork after" + fork)
		})
	}
}

// overlayFile returns a file for go's -overlay flag that replaces one source file.
func overlayFile(t *testing.T, file, source string) string {
	dir := t.TempDir()
	replacement, overlay := filepath.Join(dir, file), filepath.Join(dir, "overlay.json")
	config, err := json.Marshal(map[string]any{"Replace": map[string]string{file: replacement}})
	if err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{replacement: []byte(source), overlay: config} {
		if err := os.WriteFile(name, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlay
}
