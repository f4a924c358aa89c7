package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"keelstone.example/keelstone/test/sim/overlay"
)

const typeScript = "sdk/ts"

// inTypeScript names a test of the TypeScript SDK that needs no network, by its file and its title.
func (b bug) inTypeScript(file, title string) bug {
	b.script = file
	return b.by(typeScript, title)
}

// runInTypeScript runs a bug's test in an edited copy of the SDK. It needs `npm ci` first.
func runInTypeScript(b bug, edits []overlay.Edit) (passed bool, err error) {
	root, err := overlay.Root()
	if err != nil {
		return false, err
	}
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(dir)
	if err := copySDK(root, dir, edits); err != nil {
		return false, err
	}
	node := exec.Command("node", "--import", "tsx", "--test-reporter", "tap", "--test-name-pattern", "^"+regexp.QuoteMeta(b.test)+"$", "test/"+b.script)
	node.Dir = filepath.Join(dir, typeScript)
	out, err := node.CombinedOutput()
	verdict := regexp.MustCompile(`(?m)^ *(ok|not ok) \d+ - ` + regexp.QuoteMeta(b.test) + `$`).FindSubmatch(out)
	if verdict == nil {
		return false, errors.Join(err, fmt.Errorf("%q did not run:\n%s", b.test, out))
	}
	return string(verdict[1]) == "ok", nil
}

func copySDK(root, dir string, edits []overlay.Edit) error {
	for _, folder := range []string{typeScript + "/src", typeScript + "/test"} {
		if err := os.CopyFS(filepath.Join(dir, folder), os.DirFS(filepath.Join(root, folder))); err != nil {
			return err
		}
	}
	for _, name := range []string{"node_modules", "test", "tsconfig.json", typeScript + "/package.json"} {
		if err := os.Symlink(filepath.Join(root, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	files, err := overlay.Apply(root, edits)
	for path, text := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, strings.TrimPrefix(path, root)), []byte(text), 0o600))
	}
	return err
}

// catchInTypeScript requires a bug's test to pass without it, and to fail with it.
func catchInTypeScript(b bug) error {
	for _, edits := range [][]overlay.Edit{nil, b.edits} {
		passed, err := runInTypeScript(b, edits)
		if err != nil {
			return err
		}
		if passed != (edits == nil) {
			return fmt.Errorf("with %d edits, %q has the wrong verdict", len(edits), b.test)
		}
	}
	return nil
}
