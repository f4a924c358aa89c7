package main

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

// matches returns the first group of each match of pattern, in the files whose paths end in suffix.
func matches(t *testing.T, suffix, pattern string) (found []string) {
	t.Helper()
	re := regexp.MustCompile(pattern)
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		text, err := fs.ReadFile(repository, path)
		for _, match := range re.FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
		return err
	})
	if err != nil || len(found) == 0 {
		t.Fatalf("%s matches nothing in %s: %v", pattern, suffix, err)
	}
	return found
}

func TestTheGuaranteesNameTestsThatExist(t *testing.T) {
	tests := matches(t, "_test.go", `(?m)^func (Test\w+)\(`)
	for _, page := range []string{"docs/guarantees.md", "journal/known-failures.md"} {
		for _, name := range matches(t, page, "`(Test\\w+)`") {
			if !slices.Contains(tests, name) {
				t.Errorf("there is no test %s", name)
			}
		}
		for _, name := range matches(t, page, `\*([a-z]+(?:-[a-z]+)+)\*`) {
			if scenarios[name] == nil {
				t.Errorf("there is no scenario %s", name)
			}
		}
	}
}

func TestEveryFaultControlIsDocumented(t *testing.T) {
	documented := matches(t, "docs/reference/testing.md", "`([a-z.-]+)`")
	for _, control := range matches(t, ".go", `fault\.(?:Point|Active|Delay)\("([a-z.-]+)"\)`) {
		if !slices.Contains(documented, control) {
			t.Errorf("docs/reference/testing.md does not list %s", control)
		}
	}
}

func TestAPlanIsSeededAndDealsEveryScenario(t *testing.T) {
	plan := func(seed uint64) []string {
		hands, err := deal(settings{seed: seed, hand: 7, parallel: 1, replicas: 3})
		if err != nil {
			t.Fatal(err)
		}
		return slices.Concat(hands...)
	}
	first := plan(1)
	if !slices.Equal(first, plan(1)) || slices.Equal(first, plan(2)) {
		t.Error("the seed does not decide the plan")
	}
	slices.Sort(first)
	if len(slices.Compact(first)) != len(scenarios) {
		t.Errorf("it deals %d of %d scenarios", len(slices.Compact(first)), len(scenarios))
	}
}
