package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"keelstone.example/keelstone/test/known"
)

var repository = os.DirFS("../..")

var (
	fenced      = regexp.MustCompile("(?s)```.*?```")
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	notInAnchor = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
)

func read(t *testing.T, files fs.FS, file string) string {
	t.Helper()
	text, err := fs.ReadFile(files, file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// under returns the files under some folders whose names match a pattern.
func under(t *testing.T, files fs.FS, pattern string, folders ...string) (found []string) {
	t.Helper()
	wanted := regexp.MustCompile(pattern)
	for _, folder := range folders {
		err := fs.WalkDir(files, folder, func(file string, entry fs.DirEntry, err error) error {
			switch {
			case errors.Is(err, fs.ErrNotExist) && file != folder: // another test's temporary folder
			case err != nil:
				return err
			case entry.Name() == "node_modules" || entry.Name() == "dist":
				return fs.SkipDir
			case entry.Type().IsRegular() && wanted.MatchString(file):
				found = append(found, file)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return found
}

// anchors returns those that GitHub gives a page's headings.
func anchors(text string) (found []string) {
	seen := map[string]int{}
	for _, match := range heading.FindAllStringSubmatch(fenced.ReplaceAllString(text, ""), -1) {
		anchor := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		if seen[anchor]++; seen[anchor] > 1 {
			anchor = fmt.Sprint(anchor, "-", seen[anchor]-1)
		}
		found = append(found, anchor)
	}
	return found
}

// targets returns where a page's links lead, as they are written.
func targets(text string) (found []string) {
	for _, match := range markup.FindAllStringSubmatch(text, -1) {
		if match[2] != "" {
			found = append(found, match[2])
		}
	}
	return found
}

func leadsNowhere(t *testing.T, files fs.FS, page, target string) bool {
	file, anchor := resolve(page, target)
	if _, err := fs.Stat(files, file); err != nil {
		return file != ""
	}
	return anchor != "" && !slices.Contains(anchors(read(t, files, file)), anchor)
}

func deadLinks(t *testing.T, files fs.FS, pages []string) (dead []string) {
	for _, page := range pages {
		for _, target := range targets(read(t, files, page)) {
			if leadsNowhere(t, files, page, target) {
				dead = append(dead, page+": "+target)
			}
		}
	}
	return dead
}

func TestDeadLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"b.md": {Data: []byte("# The `up` [command](x), again\n## Steps\n## Steps\n```\n# a comment\n```\n")},
		"pages/a.md": {Data: []byte("# A\n[ok](../b.md#the-up-command-again) [`a[0]`](../b.md#steps-1) [ok](#a) [ok](https://example.org/x) `[code](no)`\n" +
			"[`no`](b.md) [no](#b) ![no](a.png) [no](../b.md#a-comment) [no](../../b.md)")},
	}
	want := []string{"pages/a.md: b.md", "pages/a.md: #b", "pages/a.md: a.png", "pages/a.md: ../b.md#a-comment", "pages/a.md: ../../b.md"}
	if got := deadLinks(t, files, []string{"pages/a.md"}); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// The journal's entries are left out: they describe the code of their day.
func TestEveryLinkInTheManualLeadsSomewhere(t *testing.T) {
	pages := under(t, repository, `\.md$`, "README.md", "CHANGELOG.md", "docs", "examples", "sdk", "journal/README.md")
	for _, dead := range deadLinks(t, repository, pages) {
		t.Error(dead)
	}
	for _, issue := range known.Issues {
		if issue.Journal != "" && leadsNowhere(t, repository, "README.md", issue.Journal) {
			t.Error("test/known/list.csv:", issue.Journal)
		}
	}
}

func TestEveryPageThatCodeOrAnAlertNamesExists(t *testing.T) {
	mention := regexp.MustCompile(`(?:^|[\s(:])(docs/[\w/-]+\.md(?:#[\w-]+)?)`)
	for _, file := range under(t, repository, `\.(go|ts|tsx|py|sh|yml|json|proto|service|timer|conf|cfg)$|Dockerfile$`,
		"api", "benchmarks", "client", "deploy", "examples", "internal", "mobile", "proof", "sdk", "test", "voucher") {
		text, _ := fs.ReadFile(repository, file) // another test's temporary file may be gone
		for _, match := range mention.FindAllStringSubmatch(string(text), -1) {
			if leadsNowhere(t, repository, "README.md", match[1]) {
				t.Errorf("%s: %s", file, match[1])
			}
		}
	}
}

func TestEveryPageIsInTheContents(t *testing.T) {
	listed := []string{"docs/README.md"}
	for _, contents := range under(t, repository, `README\.md$`, "docs") {
		for _, target := range targets(read(t, repository, contents)) {
			file, _ := resolve(contents, target)
			listed = append(listed, file)
		}
	}
	for _, page := range under(t, repository, `\.md$`, "docs") {
		if !slices.Contains(listed, page) {
			t.Errorf("no README.md under docs links to %s", page)
		}
	}
}

func TestAReleasesPagesLinkOnlyToWhatItHas(t *testing.T) {
	folder := t.TempDir()
	if err := os.CopyFS(filepath.Join(folder, "docs"), os.DirFS("../../docs")); err != nil {
		t.Fatal(err)
	}
	const sample = "[It](README.md#reference), [the `x` code](../internal/x/x.go#y), [a site](https://example.org) and `[a](b)`."
	if err := os.WriteFile(filepath.Join(folder, "docs/sample.md"), []byte(sample), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := unlinkMissing(folder); err != nil {
		t.Fatal(err)
	}
	release := os.DirFS(folder)
	if dead := deadLinks(t, release, under(t, release, `\.md$`, ".")); dead != nil {
		t.Error(dead)
	}
	want := "[It](README.md#reference), the `x` code (`internal/x/x.go` in the source), [a site](https://example.org) and `[a](b)`."
	if got := read(t, release, "docs/sample.md"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
