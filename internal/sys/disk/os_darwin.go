package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData relies on os.File.Sync using F_FULLFSYNC, which flushes the drive.
func syncData(f *os.File) error { return f.Sync() }

func allocate(fd int, from, to int64) error {
	store := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: to - from}
	if err := unix.FcntlFstore(uintptr(fd), unix.F_PREALLOCATE, &store); err != nil {
		return err
	}
	return unix.Ftruncate(fd, to)
}

// punch and unpunch do nothing: macOS could not reserve a hole's space again.
func punch(int, int64, int64) error   { return nil }
func unpunch(int, int64, int64) error { return nil }

// dropCache does nothing: macOS has no call for it.
func dropCache(int) error { return nil }

func bypassCache(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1)
	return err
}

func freeBytes(st *unix.Statfs_t) int64 { return int64(st.Bavail * uint64(st.Bsize)) }

// ReadAhead does nothing, so a batch is read in turn.
func (osFile) ReadAhead([]Read) {}
