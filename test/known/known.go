// Package known reads list.csv, the one list of what is expected to fail. Tests ask it
// whether a miss is excused. With STRICT=1 in the environment none is.
//
// It imports nothing of the product, as the promise checker reads it too.
package known

import (
	_ "embed"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Kind says what shows a miss.
type Kind string

// The kinds. list.csv explains the columns of each.
const (
	Script Kind = "script"
	Test   Kind = "test"
	Load   Kind = "load"
	Rule   Kind = "rule"
)

// Miss is one line of the list.
type Miss struct {
	Kind         Kind
	Name, Detail string
	Seeds        []uint64
}

//go:embed list.csv
var listText string

var list = func() []Miss {
	misses, err := parse(listText)
	if err != nil {
		panic(fmt.Sprintf("test/known/list.csv: %v", err))
	}
	return misses
}()

func parse(text string) (misses []Miss, err error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comment, reader.FieldsPerRecord = '#', 4
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		m := Miss{Kind: Kind(row[0]), Name: row[1], Detail: row[2]}
		if !slices.Contains([]Kind{Script, Test, Load, Rule}, m.Kind) {
			return nil, fmt.Errorf("%s: there is no kind %q", m.Name, m.Kind)
		}
		for word := range strings.FieldsSeq(row[3]) {
			seed, err := strconv.ParseUint(word, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", m.Name, err)
			}
			m.Seeds = append(m.Seeds, seed)
		}
		misses = append(misses, m)
	}
	return misses, nil
}

// Of returns the misses of one kind.
func Of(kind Kind) []Miss {
	return slices.DeleteFunc(slices.Clone(list), func(m Miss) bool { return m.Kind != kind })
}

// Strict reports whether the known misses must fail too.
func Strict() bool { return os.Getenv("STRICT") == "1" }

// T is what this package needs of a *testing.T.
type T interface {
	Helper()
	Name() string
	Skip(args ...any)
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

func excuses(t T) bool {
	name, _, _ := strings.Cut(t.Name(), "/")
	return !Strict() && slices.ContainsFunc(Of(Test), func(m Miss) bool { return m.Name == name })
}

// Skip skips a test for as long as it is listed. It is for one that has nothing else to show.
func Skip(t T) {
	t.Helper()
	if excuses(t) {
		t.Skip("EXPECTED TO FAIL: STRICT=1 runs it")
	}
}

// Check fails a test that has not met a target, unless the test is listed. Its other checks hold as usual.
func Check(t T, met bool, format string, args ...any) {
	t.Helper()
	switch excused := excuses(t); {
	case excused && met:
		t.Logf("NOW PASSES, %s. If it always does, delete it from test/known/list.csv", t.Name())
	case excused:
		t.Logf("EXPECTED TO FAIL, %s: %s", t.Name(), fmt.Sprintf(format, args...))
	case !met:
		t.Errorf(format, args...)
	}
}
