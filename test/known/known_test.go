package known

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

func read(t *testing.T, pattern string) (text string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(root, pattern)) // the pattern is sound
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		text += string(contents)
	}
	return text
}

func TestTheListAndTheKnownIssuesAgree(t *testing.T) {
	_, issues, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	var documented []string
	for _, lastCell := range regexp.MustCompile(`(?m)\|[^|\n]*\|$`).FindAllString(issues, -1) {
		for _, name := range regexp.MustCompile("`([^` ]+)`").FindAllStringSubmatch(lastCell, -1) { // a command has spaces
			documented = append(documented, name[1])
		}
	}
	for _, m := range list {
		if !slices.Contains(documented, m.Name) {
			t.Errorf("%s is expected to fail, but the README gives it as the test of no issue", m.Name)
		}
	}
	for _, name := range documented {
		if !slices.ContainsFunc(list, func(m Miss) bool { return m.Name == name }) {
			t.Errorf("the README says that %s fails, but list.csv does not", name)
		}
	}
}

// The load tests and the promise checker's look after their own kinds.
func TestTheListedTestsAndScriptsExist(t *testing.T) {
	for _, m := range Of(Test) {
		if !strings.Contains(read(t, m.Detail+"/*_test.go"), "\nfunc "+m.Name+"(") {
			t.Errorf("%s has no %s", m.Detail, m.Name)
		}
	}
	var listed []string
	for _, m := range Of(Script) {
		listed = append(listed, m.Name+".py")
	}
	slices.Sort(listed)
	if scripts, _ := filepath.Glob("*-*"); !slices.Equal(scripts, listed) {
		t.Errorf("the scripts are %v, and the list has %v", scripts, listed)
	}
}

type recorder struct{ name, said string }

func (*recorder) Helper()                           {}
func (r *recorder) Name() string                    { return r.name }
func (r *recorder) Skip(...any)                     { r.said += "skip " }
func (r *recorder) Errorf(string, ...any)           { r.said += "error " }
func (r *recorder) Logf(format string, args ...any) { r.said += fmt.Sprintf(format, args...)[:3] + " " }

func TestOnlyAListedTestIsExcusedAndNotWhenStrict(t *testing.T) {
	defer func(was []Miss) { list = was }(list)
	list = []Miss{{Kind: Test, Name: "TestListed"}, {Kind: Load, Name: "TestOther"}}
	for _, c := range []struct{ name, strict, want string }{
		{"TestListed", "", "skip NOW EXP "},
		{"TestListed/a_case", "", "skip NOW EXP "},
		{"TestListed", "1", "error "},
		{"TestListedToo", "", "error "},
		{"TestOther", "", "error "},
	} {
		t.Setenv("STRICT", c.strict)
		r := &recorder{name: c.name}
		Skip(r)
		Check(r, true, "met")
		Check(r, false, "missed")
		if r.said != c.want {
			t.Errorf("%s with STRICT=%s: %q, want %q", c.name, c.strict, r.said, c.want)
		}
	}
}

func TestAMistypedLineIsRefused(t *testing.T) {
	for _, line := range []string{"tset,TestA,client,", "load,surge,p99,one", "rule,lost"} {
		if _, err := parse(line); err == nil {
			t.Errorf("%q was read", line)
		}
	}
}
