package load

import (
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/sim/overlay"
)

var (
	seeds = flag.Uint64("seeds", 1, "how many seeds each scenario gets")
	open  = flag.Bool("open", false, "also run the scenarios whose targets are not yet met")
	logs  = flag.Bool("logs", false, "print the nodes' logs, and a line for each second")
)

func build(t *testing.T) Binary {
	t.Helper()
	root, err := overlay.Root()
	if err != nil {
		t.Fatal(err)
	}
	edits, err := Edits(root)
	if err != nil {
		t.Fatalf("bring build.go up to date: %v", err)
	}
	binary := Binary(filepath.Join(t.TempDir(), "worker"))
	if err := binary.Build(edits); err != nil {
		t.Fatal(err)
	}
	return binary
}

func TestTargets(t *testing.T) {
	binary := build(t)
	for _, s := range Scenarios {
		for seed := uint64(1); seed <= *seeds && (!s.Open || *open); seed++ {
			t.Run(fmt.Sprint(s.Name, "/", seed), func(t *testing.T) {
				t.Parallel()
				var log io.Writer
				if *logs {
					log = t.Output()
				}
				report, err := binary.Run(s.Name, seed, log)
				if err != nil {
					t.Fatal(err)
				}
				t.Log(strings.Join(report.Figures, "; "))
				for _, figure := range report.Missed {
					t.Errorf("MISSED %s", figure)
				}
			})
		}
	}
}

func TestASeedReplays(t *testing.T) {
	binary := build(t)
	first, err := binary.Run("sick-disk", 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	again, err := binary.Run("sick-disk", 1, io.Discard)
	if err != nil || !reflect.DeepEqual(again, first) {
		t.Fatalf("first %+v, and then %+v: %v", first, again, err)
	}
}
