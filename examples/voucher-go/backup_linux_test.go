package main

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Linux reports no sync, but it does report that the folder is opened for one.
func TestAWalletSyncsItsFolderAfterTheRename(t *testing.T) {
	folder := t.TempDir()
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK)
	must(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, folder, unix.IN_OPEN|unix.IN_MOVED_TO)
	must(t, err)
	must(t, NewWallet(Mint{}, nil, filepath.Join(folder, "wallet")).save())

	buffer := make([]byte, 4096)
	n, err := unix.Read(events, buffer)
	must(t, err)
	var last uint32
	for rest := buffer[:n]; len(rest) > 0; rest = rest[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(rest[12:]):] {
		last = binary.NativeEndian.Uint32(rest[4:])
	}
	if last != unix.IN_OPEN|unix.IN_ISDIR {
		t.Fatalf("the last event in the folder is %#x", last)
	}
}
