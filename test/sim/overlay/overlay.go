// Package overlay builds the simulate command with changes to the product that
// exist only in that binary, through go build -overlay.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// Edit replaces the one place where Old occurs in File, which is relative to
// the module's root. If Old is empty, New is a new file.
type Edit struct{ File, Old, New string }

// Root returns the module's root.
func Root() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module (run this inside the checkout): %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(out))), nil
}

// Apply returns the edited files' contents, by path.
func Apply(root string, edits []Edit) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(root, e.File)
		if e.Old == "" {
			files[path] = e.New
			continue
		}
		if _, read := files[path]; !read {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.Old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: bring the edit up to date", e.File, e.Old, n)
		}
		files[path] = strings.Replace(files[path], e.Old, e.New, 1)
	}
	return files, nil
}

// Build writes a simulate command with the edits to binary.
func Build(binary string, edits []Edit) error {
	return BuildCommand(binary, "test/sim/simulate", edits)
}

// BuildCommand writes the command in a folder, with the edits, to binary.
func BuildCommand(binary, folder string, edits []Edit) error {
	return compile(edits, "build", "-o", binary, "./"+folder)
}

// BuildTest writes the tests of the package in a folder, with the edits, to binary.
func BuildTest(binary, folder string, edits []Edit) error {
	return compile(edits, "test", "-c", "-vet=off", "-o", binary, "./"+folder)
}

func compile(edits []Edit, command string, args ...string) error {
	root, err := Root()
	if err != nil {
		return err
	}
	files, err := Apply(root, edits)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	list, err := write(dir, files)
	if err != nil {
		return err
	}
	// Linking is quicker with no debugging tables. A compiler flag would have the standard library and every dependency compiled again.
	build := exec.Command("go", append([]string{command, "-ldflags=-s", "-overlay", list}, args...)...)
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", command, err, out)
	}
	return nil
}

func write(dir string, files map[string]string) (list string, err error) {
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, strconv.Itoa(len(replace)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	list = filepath.Join(dir, "overlay.json")
	return list, os.WriteFile(list, text, 0o600)
}
