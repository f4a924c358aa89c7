// Command planted shows that the simulation's checks can fail. It builds the
// simulation once for each planted bug, through go build -overlay, so that the
// product holds none of them, and runs seeds until one catches the bug.
//
//	go run ./test/planted [-only REGEXP] [-seeds 5000] [-workers N]
//
// A seed counts only if it fails twice with the bug, and passes without it. A bug that
// no run can show names the direct test that must fail instead. Those whose names start with "ts-" are
// planted in a copy of the TypeScript SDK, and need `npm ci` first.
//
// The bugs whose names start with "without-" each take away one rule of flow or of the lead: see rules.go.
// With -search, each chosen bug meets every scenario of package load, and the command prints what they miss.
// The command exits with 1 if a bug is missed.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/keelstone/test/sim"
	"keelstone.example/keelstone/test/sim/overlay"
)

var (
	only    = flag.String("only", "", "plant only the bugs whose names match this")
	seeds   = flag.Uint64("seeds", 5000, "how many seeds each bug gets")
	search  = flag.Bool("search", false, "try every scenario under load, to find one that catches each bug")
	workers = flag.Int("workers", runtime.GOMAXPROCS(0), "how many processes run them")
)

func main() {
	flag.Parse()
	if err := plantAll(); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func plantAll() error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	chosen := slices.DeleteFunc(bugs, func(b bug) bool { return !wanted.MatchString(b.name) })
	if len(chosen) == 0 {
		return fmt.Errorf("no bug's name matches %q", *only)
	}
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	clean, buggy := filepath.Join(dir, "clean"), filepath.Join(dir, "buggy")
	if err := overlay.Build(clean, overlay.Memo); err != nil {
		return err
	}
	missed := 0
	for _, b := range chosen {
		by, err := catchSomehow(b, clean, buggy)
		if err != nil {
			missed++
			fmt.Printf("MISSED  %-38s %v\n", b.name, err)
			continue
		}
		fmt.Printf("caught  %-38s %s\n", b.name, by)
	}
	if missed > 0 {
		return fmt.Errorf("%d of %d bugs were missed", missed, len(chosen))
	}
	fmt.Printf("all %d bugs were caught\n", len(chosen))
	return nil
}

// catchSomehow says what caught a bug.
func catchSomehow(b bug, clean, buggy string) (by string, err error) {
	if *search || b.scenario != "" {
		return catchUnderLoad(b, buggy)
	}
	if b.script != "" {
		return b.test, catchInTypeScript(b)
	}
	if b.test != "" {
		return b.test, catchDirectly(b, buggy)
	}
	failure, err := catch(b, clean, buggy)
	return fmt.Sprintf("seed %-5d %s", failure.Seed, failure.Check), err
}

// passes remembers the direct tests that pass with no bug.
var passes = map[string]bool{}

// catchDirectly requires a bug's test to pass without it, and to fail with it.
func catchDirectly(b bug, binary string) error {
	for _, edits := range [][]overlay.Edit{nil, b.edits} {
		if edits == nil && passes[b.folder+b.test] {
			continue
		}
		if err := overlay.BuildTest(binary, b.folder, edits); err != nil {
			return err
		}
		out, _ := exec.Command(binary, "-test.v", "-test.run", "^"+b.test+"$").Output() // the verdict is in the output
		want := "--- PASS: "
		if edits != nil {
			want = "--- FAIL: "
		}
		if !strings.Contains(string(out), want+b.test+" ") {
			return fmt.Errorf("with %d edits, %s does not print %q", len(edits), b.test, want)
		}
		passes[b.folder+b.test] = true
	}
	return nil
}

// catch returns the lowest seed that fails with the bug.
func catch(b bug, clean, buggy string) (sim.Failure, error) {
	if err := overlay.Build(buggy, slices.Concat(overlay.Memo, b.edits)); err != nil {
		return sim.Failure{}, err
	}
	failures, err := simulate(buggy, b.theme+1, *seeds)
	if err != nil {
		return sim.Failure{}, err
	}
	if len(failures) == 0 {
		return sim.Failure{}, fmt.Errorf("%d seeds passed", *seeds)
	}
	// A stalled machine can pass for a hung seed.
	if again, err := simulate(buggy, failures[0].Seed, 1); len(again) == 0 {
		return sim.Failure{}, errors.Join(fmt.Errorf("seed %d failed once, and not again", failures[0].Seed), err)
	}
	anyway, err := simulate(clean, failures[0].Seed, 1)
	if len(anyway) > 0 {
		err = fmt.Errorf("seed %d fails without the bug too: fix that first", anyway[0].Seed)
	}
	return failures[0], err
}

func simulate(binary string, from, count uint64) ([]sim.Failure, error) {
	out, exit := exec.Command(binary, "-from", strconv.FormatUint(from, 10), "-count", strconv.FormatUint(count, 10),
		"-workers", strconv.Itoa(*workers), "-max-failures", "1").Output()
	var summary sim.Summary
	if err := json.Unmarshal(out, &summary); err != nil {
		return nil, errors.Join(exit, err)
	}
	return summary.Failures, nil
}
