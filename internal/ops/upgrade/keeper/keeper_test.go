package keeper

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileCannotPassForAPredecessor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "replayed")
	if err := os.WriteFile(path, []byte(`{"start": true, "note": {}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	descriptor, err := syscall.Open(path, syscall.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(childVariable, fmt.Sprint(descriptor))
	if n, err := Join(t.Context(), nil, func(context.Context, func()) error { return nil }); err == nil {
		t.Fatalf("the node started, with the note %s", n.Note)
	}
}

// A removed node has no note to give, and must not be ended for its silence.
func TestADepositWithNoNoteIsASignOfLife(t *testing.T) {
	near, file, err := newPair()
	if err != nil {
		t.Fatal(err)
	}
	far, err := newLink(file)
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	(&Node{keeper: near}).Deposit(nil)
	near.Close()
	k := keeper{watchdog: watchdog{trial: true, silence: 1, patience: firstPatience}}
	for m := range far.messages {
		k.obey(m)
	}
	if k.watchdog.silence != 0 {
		t.Error("the keeper did not hear it")
	}
}
