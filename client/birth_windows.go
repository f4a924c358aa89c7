package client

import (
	"os"
	"syscall"
)

// changeTime is the time of creation here, which a copy gets anew.
func changeTime(path string) (nanoseconds int64, err error) {
	info, err := os.Lstat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds(), nil //nolint:forcetypeassert // it always is
}
