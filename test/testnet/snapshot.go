package testnet

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
)

// DisguiseAsSnapshot makes an old copy of a stopped certifier's data pass for the original, as a snapshot of
// its disk would. The copy gets the present stamp's own file, without the round that this names.
func DisguiseAsSnapshot(oldCopy, present string) error {
	from, to := filepath.Join(present, "stamp"), filepath.Join(oldCopy, "stamp")
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return errors.Join(os.Truncate(from, int64(bytes.IndexByte(text, '\n')+1)), os.Rename(from, to))
}
