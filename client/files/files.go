// Package files saves what a wallet must not lose.
package files

import (
	"io"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Replace gives a file new contents, which only its owner can read. It returns once
// they would survive a power cut, and never leaves a part of them at path.
func Replace(path string, contents []byte) error {
	return disk.ReplacePath(path, 0o600, func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
}
