// Package known reads list.csv, the one list of open bugs and of the tests that they fail. Tests ask it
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

// Miss is a test that is expected to fail.
type Miss struct {
	Kind         Kind
	Name, Detail string
	Seeds        []uint64
}

// Issue is an open bug, with the misses that show it.
type Issue struct {
	Symptom     string // its item in the README
	Description string
	Journal     string // a path from the repository's root, or empty
	Untested    bool
	Misses      []Miss
}

//go:embed list.csv
var listText string

// Issues are the open bugs.
var Issues = func() []Issue {
	issues, err := parse(listText)
	if err != nil {
		panic(fmt.Sprintf("test/known/list.csv: %v", err))
	}
	return issues
}()

var list = func() (misses []Miss) {
	for _, issue := range Issues {
		misses = append(misses, issue.Misses...)
	}
	return misses
}()

// parse refuses a miss that follows no description, and a bug that has no test but does not say so.
func parse(text string) (issues []Issue, err error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comment, reader.FieldsPerRecord = '#', 4
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if row[0] == "issue" || row[0] == "untested" {
			issues = append(issues, Issue{Symptom: row[1], Description: row[2], Journal: row[3], Untested: row[0] == "untested"})
			continue
		}
		m, err := parseMiss(row)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", row[1], err)
		}
		if len(issues) == 0 {
			return nil, fmt.Errorf("%s is the test of no issue", m.Name)
		}
		last := &issues[len(issues)-1]
		last.Misses = append(last.Misses, m)
	}
	for _, issue := range issues {
		if issue.Description == "" || issue.Untested != (len(issue.Misses) == 0) {
			return nil, fmt.Errorf(`%q: a bug needs a description, and starts with "untested" exactly if no test follows it`, issue.Description)
		}
	}
	return issues, nil
}

func parseMiss(row []string) (Miss, error) {
	m := Miss{Kind: Kind(row[0]), Name: row[1], Detail: row[2]}
	if !slices.Contains([]Kind{Script, Test, Load, Rule}, m.Kind) {
		return m, fmt.Errorf("there is no kind %q", m.Kind)
	}
	for word := range strings.FieldsSeq(row[3]) {
		seed, err := strconv.ParseUint(word, 10, 64)
		if err != nil {
			return m, err
		}
		m.Seeds = append(m.Seeds, seed)
	}
	return m, nil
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
