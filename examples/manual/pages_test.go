package manual

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// statements leaves out what depends on a line's surroundings: its indent, its comment, and whether it declares.
func statements(code string) (lines []string) {
	for line := range strings.Lines(code) {
		line, _, _ = strings.Cut(line, " // ")
		if line = strings.TrimSpace(strings.ReplaceAll(line, ":=", "=")); line != "" {
			lines = append(lines, line)
		}
	}
	return lines
}

func TestEveryGoSnippetOfTheManualIsRun(t *testing.T) {
	source, err := os.ReadFile("steps_test.go")
	must(t, err)
	run, snippets := statements(string(source)), 0
	for _, pattern := range []string{"README.md", "docs/*.md", "docs/*/*.md"} {
		pages, _ := filepath.Glob("../../" + pattern) // the patterns are sound
		for _, page := range pages {
			text, err := os.ReadFile(page)
			must(t, err)
			for _, snippet := range regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
				snippets++
				for _, line := range statements(snippet[1]) {
					if !slices.Contains(run, line) {
						t.Errorf("%s has a line that steps_test.go lacks: %s", strings.TrimPrefix(page, "../../"), line)
					}
				}
			}
		}
	}
	if snippets == 0 {
		t.Error("no snippet was found")
	}
}
