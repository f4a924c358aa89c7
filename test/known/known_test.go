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

// Parsing has tied each expected failure to a described bug. This ties each bug to an item of the README.
func TestTheListAndTheKnownIssuesAgree(t *testing.T) {
	_, section, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	var symptoms []string
	for _, item := range regexp.MustCompile(`(?m)^- (?:\*\*(.+?)[.,:]?\*\*)?`).FindAllStringSubmatch(section, -1) {
		symptom := strings.NewReplacer("*", "", "_", "").Replace(item[1])
		symptoms = append(symptoms, symptom)
		if !slices.ContainsFunc(Issues, func(i Issue) bool { return i.Symptom == symptom }) {
			t.Errorf("the README has the known issue %q, but list.csv has no bug under it", symptom)
		}
	}
	for _, issue := range Issues {
		if !slices.Contains(symptoms, issue.Symptom) {
			t.Errorf("the README has no item %q, for: %s", issue.Symptom, issue.Description)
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

func TestAMistypedListIsRefused(t *testing.T) {
	const issue, test = "issue,Symptom,It fails.,\n", "test,TestA,client,\n"
	if _, err := parse(issue + test + "untested,Symptom,It fails too.,\n"); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		issue + "tset,TestA,client,", issue + "load,surge,p99,one", issue + "rule,lost",
		test, issue, "issue,Symptom,,\n" + test, "untested,Symptom,It fails.,\n" + test,
	} {
		if _, err := parse(text); err == nil {
			t.Errorf("%q was read", text)
		}
	}
}
