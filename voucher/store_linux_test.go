package voucher

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Linux reports no sync, but it does report that the folder is opened for one.
func TestAStoreSyncsItsFolderAfterTheRename(t *testing.T) {
	store := Folder(t.TempDir())
	put := func() {
		if err := store.Put(t.Context(), "account", "record", []byte("data")); err != nil {
			t.Fatal(err)
		}
	}
	put()
	events := must(unix.InotifyInit1(unix.IN_NONBLOCK))
	defer unix.Close(events)
	must(unix.InotifyAddWatch(events, store.path("account", ""), unix.IN_OPEN|unix.IN_MOVED_TO))
	put()

	buffer := make([]byte, 4096)
	n := must(unix.Read(events, buffer))
	var last uint32
	for rest := buffer[:n]; len(rest) > 0; rest = rest[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(rest[12:]):] {
		last = binary.NativeEndian.Uint32(rest[4:])
	}
	if last != unix.IN_OPEN|unix.IN_ISDIR {
		t.Fatalf("the last event in the folder is %#x", last)
	}
}

func TestAFolderNeedsNoRightToListItsParent(t *testing.T) {
	parent := t.TempDir()
	store := Folder(filepath.Join(parent, "wallet"))
	want(t, os.Mkdir(string(store), 0o700), nil)
	want(t, os.Chmod(parent, 0o111), nil)
	defer func() { want(t, os.Chmod(parent, 0o700), nil) }()
	stored := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, as this thread gives up root's rights
		var none [2]unix.CapUserData
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
		stored <- errors.Join(err, store.Put(t.Context(), "account", "record", []byte("data")))
	}()
	want(t, <-stored, nil)
}

// A pipe with no writer stands for a record on a hung disk.
func TestAHungFolderHoldsNoCallPastItsDeadline(t *testing.T) {
	store := Folder(t.TempDir())
	config := offline(t, store)
	w := must(Open(t.Context(), config))
	must(w.Issue(t.Context(), Terms{Issuer: w.Issuer()}.Of(1), 1))
	pipe := store.path(w.records.account, heldRecord+"0")
	want(t, unix.Mkfifo(pipe, 0o600), nil)
	release := func() { _ = must(os.OpenFile(pipe, os.O_RDWR, 0)).Close() }
	late := time.AfterFunc(20*time.Second, release)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if want(t, second(Open(ctx, config)), context.DeadlineExceeded); !late.Stop() {
		t.Error("Open has waited for the disk")
	}
	release()
}
