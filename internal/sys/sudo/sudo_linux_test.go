package sudo

import (
	"fmt"
	"io"
	"os"
	"testing"
)

// A shell gives such a path for <(command).
func TestAPipeOpensByItsPath(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	opened, err := openFile(fmt.Sprint("/dev/fd/", r.Fd()), os.O_RDONLY, 0)
	fmt.Fprint(w, "text")
	w.Close()
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	if got, err := io.ReadAll(opened); string(got) != "text" {
		t.Errorf("read %q, %v", got, err)
	}
}
