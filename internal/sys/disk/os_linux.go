package disk

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"
)

func syncData(f *os.File) error { return control(f, "sync", unix.Fdatasync) }

func allocate(fd int, from, to int64) error { return unix.Fallocate(fd, 0, from, to-from) }

func punch(fd int, offset, length int64) error {
	return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func unpunch(fd int, offset, length int64) error {
	return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func dropCache(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }

func bypassCache(fd int) error {
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_DIRECT)
	return err
}

// freeBytes multiplies by the fragment size, in which Linux counts blocks. Bsize is
// only the best size for a transfer, and on virtiofs or FUSE may be 256 times as large.
func freeBytes(st *unix.Statfs_t) int64 {
	return int64(st.Bavail * uint64(cmp.Or(st.Frsize, st.Bsize)))
}
