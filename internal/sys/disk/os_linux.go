package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncData(f *os.File) error { return control(f, "sync", unix.Fdatasync) }

func allocate(fd int, from, to int64) error { return unix.Fallocate(fd, 0, from, to-from) }

func dropCache(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }

func bypassCache(fd int) error {
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_DIRECT)
	return err
}
