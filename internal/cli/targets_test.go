package cli

import (
	"fmt"
	"os"
	"testing"
)

func TestTargetsReplaceNoStreamOrDevice(t *testing.T) {
	u := newUser(t)
	log, err := os.Create(u.path("log"))
	u.check(err)
	defer log.Close()
	// The links stand in for those in /dev, which a failure under root would replace.
	u.check(os.Symlink(fmt.Sprint("/dev/fd/", log.Fd()), u.path("stdout")))
	u.check(os.Symlink(os.DevNull, u.path("null")))

	stdout := os.Stdout
	os.Stdout = log
	err = saveTargets(u.path("stdout"), []byte("[]"))
	os.Stdout = stdout
	if text, _ := os.ReadFile(u.path("log")); err != nil || string(text) != "[]" {
		t.Errorf("standard output has %q: %v", text, err)
	}
	if saveTargets(u.path("null"), []byte("[]")) == nil {
		t.Error("a device is not refused")
	}
	for _, name := range []string{"stdout", "null"} {
		if _, err := os.Readlink(u.path(name)); err != nil {
			t.Errorf("%s was replaced: %v", name, err)
		}
	}
}
