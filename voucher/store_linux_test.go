package voucher

import (
	"encoding/binary"
	"testing"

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
