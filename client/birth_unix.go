//go:build unix

package client

import "golang.org/x/sys/unix"

func changeTime(path string) (nanoseconds int64, err error) {
	var stat unix.Stat_t
	err = unix.Lstat(path, &stat)
	return stat.Ctim.Nano(), err
}
