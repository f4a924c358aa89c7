// Package quick keeps a plain `go test ./...` short enough for a laptop. That quick run has every
// package, but only a few seeds and a few whole networks, and none of the slowest tests.
//
// Whoever asks for a test gets all of it. So a run is complete if it has a -run pattern, or a flag
// of the package's own such as -seeds or -real, and this runs every case:
//
//	go test -timeout 2h -run . ./...
//
// The switch is the command line, and not the environment, for two reasons. No command that names a
// test can pass by skipping it. And Go's test cache does not see a variable that TestMain reads,
// so it would answer a complete run with the result of a quick one.
package quick

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
)

// complete keeps its first answer, because Only sets -run itself.
var complete = sync.OnceValue(func() (asked bool) {
	if !flag.Parsed() { // as in TestMain
		flag.Parse()
	}
	flag.Visit(func(f *flag.Flag) {
		asked = asked || f.Name == "test.run" || !strings.HasPrefix(f.Name, "test.")
	})
	return asked
})

const hint = "-run . runs every case"

// Skip skips a test in the quick run.
func Skip(t testing.TB) {
	t.Helper()
	if !complete() {
		t.Skip("too slow for the quick run: " + hint)
	}
}

// AtMost returns count, but no more than few in the quick run. It is for the number of seeds.
func AtMost[N int | uint64](few, count N) N {
	if complete() {
		return count
	}
	return min(few, count)
}

// Without is m.Run, but the quick run leaves out the named tests.
func Without(m *testing.M, tests ...string) int {
	return run(m, "test.skip", "leaves out", tests)
}

// Only is m.Run, but the quick run has only the named tests. It is for a package whose tests are all slow.
func Only(m *testing.M, tests ...string) int {
	return run(m, "test.run", "has only", tests)
}

func run(m *testing.M, filter, does string, tests []string) int {
	if !complete() {
		pattern, value := "^("+strings.Join(tests, "|")+")$", flag.Lookup(filter).Value
		if given := value.String(); given != "" {
			pattern += "|" + given
		}
		_ = value.Set(pattern) // any string will do
		fmt.Printf("the quick run %s %d of the tests: %s\n", does, len(tests), hint)
	}
	return m.Run()
}
