// Package layers tests that imports run one way, in the order that
// docs/architecture.md gives.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "keelstone.example/keelstone/"

var repository = os.DirFS("../..")

// documented returns the folders in the architecture's table of packages, in order.
func documented(t *testing.T) (folders []string) {
	page, err := fs.ReadFile(repository, "docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Packages | Job |")
	for _, cell := range regexp.MustCompile("(?m)^\\| (`.*?) \\|").FindAllStringSubmatch(table, -1) {
		for name := range strings.SplitSeq(strings.ReplaceAll(cell[1], "`", ""), ", ") {
			if _, err := fs.Stat(repository, name); err != nil {
				name = "internal/" + name
			}
			if _, err := fs.Stat(repository, name); err != nil {
				t.Errorf("the table lists a package that does not exist: %v", err)
			}
			folders = append(folders, name)
		}
	}
	return folders
}

// place returns where a package, or the nearest folder above it, is listed. It is -1 if none is.
func place(folders []string, pkg string) int {
	for ; pkg != "."; pkg = path.Dir(pkg) {
		if i := slices.Index(folders, pkg); i >= 0 {
			return i
		}
	}
	return -1
}

// importsOf returns the module's own packages that a file imports, whatever its build tags.
func importsOf(t *testing.T, file string) (packages []string) {
	parsed, err := parser.ParseFile(token.NewFileSet(), "../../"+file, nil, parser.ImportsOnly)
	if err != nil {
		t.Fatal(err)
	}
	for _, spec := range parsed.Imports {
		if pkg, own := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); own {
			packages = append(packages, pkg)
		}
	}
	return packages
}

// forTests reports whether a package only supports tests, as chaintest does.
func forTests(pkg string) bool { return strings.HasSuffix(pkg, "test") }

func TestImportsFollowTheArchitecture(t *testing.T) {
	folders := documented(t)
	for _, root := range []string{"api", "client", "cmd", "internal", "proof"} {
		err := fs.WalkDir(repository, root, func(file string, _ fs.DirEntry, err error) error {
			pkg := path.Dir(file)
			if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") || forTests(pkg) {
				return err
			}
			from := place(folders, pkg)
			if from < 0 {
				t.Errorf("%s is not in the table of docs/architecture.md", pkg)
			}
			for _, imported := range importsOf(t, file) {
				if place(folders, imported) < from || forTests(imported) {
					t.Errorf("%s imports %s, which does not come after it in docs/architecture.md", file, imported)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
