// Package terminal lets people paste long lines.
package terminal

import (
	"os"

	"golang.org/x/sys/unix"
)

// EndOfInput is what Ctrl-D sends once TakeLongLines has been called.
const EndOfInput = 0x04

// TakeLongLines turns a terminal's line editing off, which silently drops all past 4,095 bytes
// of a line, or 1,023 on macOS. Echo and Ctrl-C go on working. It does nothing to any other file.
func TakeLongLines(file *os.File) (restore func()) {
	fd := int(file.Fd())
	old, err := unix.IoctlGetTermios(fd, getSettings)
	if err != nil {
		return func() {}
	}
	settings := *old
	settings.Lflag &^= unix.ICANON
	settings.Cc[unix.VMIN], settings.Cc[unix.VTIME] = 1, 0
	_ = unix.IoctlSetTermios(fd, setSettings, &settings) // short lines work all the same
	return func() { _ = unix.IoctlSetTermios(fd, setSettings, old) }
}
