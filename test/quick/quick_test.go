package quick

import (
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// withOnly, in the environment, has this package call Only in place of Without.
const withOnly = "QUICK_TEST_ONLY"

var seeds = flag.Int("seeds", 9, "how many seeds TestSampleSeeds reports")

func TestMain(m *testing.M) {
	if os.Getenv(withOnly) != "" {
		Only(m, "TestSampleSeeds", "TestSampleSkips")
		return
	}
	Without(m, "TestSample")
}

// The samples are what TestOnlyAPlainRunIsQuick watches.
func TestSample(t *testing.T)      { t.Log("<slow>") }
func TestSampleSkips(t *testing.T) { Skip(t); t.Log("<unskipped>") }
func TestSampleSeeds(t *testing.T) { t.Logf("<%d>", AtMost(2, *seeds)) }

func TestOnlyAPlainRunIsQuick(t *testing.T) {
	const others = "-test.skip=^Test[^S]" // or this test would run itself
	for _, c := range []struct{ only, flags, want string }{
		{"", others, "<2>"},
		{"", others + " -test.count=1 -test.timeout=1h", "<2>"},
		{"", others + " -test.run=.", "<slow><unskipped><9>"},
		{"", others + " -seeds=5", "<slow><unskipped><5>"},
		{"", "-test.run=^TestSample$", "<slow>"},
		{"", "-test.run=Skips", "<unskipped>"},
		{"1", others, "<2>"},
		{"1", others + " -test.run=.", "<slow><unskipped><9>"},
	} {
		run := exec.CommandContext(t.Context(), os.Args[0], strings.Fields("-test.v "+c.flags)...)
		run.Env = append(os.Environ(), withOnly+"="+c.only)
		out, err := run.CombinedOutput()
		if got := strings.Join(regexp.MustCompile(`<\w+>`).FindAllString(string(out), -1), ""); err != nil || got != c.want {
			t.Errorf("%+v: got %s (%v):\n%s", c, got, err, out)
		}
	}
}

// A package lists its tests in quick_test.go. One that is renamed would leave or join the quick run unnoticed.
func TestEveryListedTestExists(t *testing.T) {
	listed := 0
	err := filepath.WalkDir("../..", func(list string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git" || list == "../../bin"):
			return fs.SkipDir
		case entry.Name() != "quick_test.go":
			return nil
		}
		files, err := filepath.Glob(filepath.Join(filepath.Dir(list), "*_test.go"))
		source := read(t, files...)
		for _, name := range regexp.MustCompile(`"(Test\w+)"`).FindAllStringSubmatch(read(t, list), -1) {
			if listed++; !strings.Contains(source, "\nfunc "+name[1]+"(") {
				t.Errorf("%s names %s, which its package does not have", list, name[1])
			}
		}
		return err
	})
	if err != nil || listed == 0 {
		t.Fatalf("%d tests are listed: %v", listed, err)
	}
}

func read(t *testing.T, files ...string) string {
	t.Helper()
	var all strings.Builder
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		all.Write(text)
	}
	return all.String()
}
