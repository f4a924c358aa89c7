package overlay

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/test/sim"
)

func TestRememberingChangesNoTrace(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "simulate")
	if err := Build(binary, Memo); err != nil {
		t.Fatal(err)
	}
	out, err := exec.Command(binary, "-from", "1", "-count", "3", "-workers", "2").Output()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var got sim.Summary
	if err := json.Unmarshal(out, &got); err != nil {
		t.Fatal(err)
	}
	var want uint64
	for seed := range uint64(3) {
		want += sim.Run(seed+1, nil, false).Trace
	}
	if got.Seeds != 3 || got.Digest != want {
		t.Fatalf("%d seeds gave digest %d, want %d", got.Seeds, got.Digest, want)
	}
}

func TestAnEditMustMatchOnePlace(t *testing.T) {
	for _, old := range []string{"no such text", "\n"} {
		if _, err := Apply(".", []Edit{{File: "memo.go", Old: old}}); err == nil {
			t.Errorf("%q was replaced", old)
		}
	}
}
