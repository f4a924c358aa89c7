package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/sys/sudo"
)

// claimSuffix ends the name of the folder through which a new file passes. The TypeScript SDK's seedFile uses it too.
const claimSuffix = ".claim" + TempSuffix

// renameByClaim is renameToFree for a file system without links. A rename replaces a file, but never a folder that has
// one. So a file takes the name only from such a folder, the claim, which holds one at a time. Whoever finds a file
// there moves it on, so a crash leaves no lock, and the name is never given to a part of a file.
func renameByClaim(from, to string) error {
	name, own, claim := filepath.Base(from), from+claimSuffix, to+claimSuffix
	if err := sudo.Mkdir(own, 0o700); err != nil {
		return err
	}
	defer sudo.RemoveAll(own) //nolint:errcheck // it is gone, unless another had the claim
	if err := sudo.Rename(from, filepath.Join(own, name)); err != nil {
		return err
	}
	_ = sudo.Remove(claim)   // only if it is empty
	defer sudo.Remove(claim) //nolint:errcheck // the same
	claimErr := sudo.Rename(own, claim)
	entries, err := os.ReadDir(claim)
	if len(entries) > 0 && requireFree(to) == nil {
		err = sudo.Rename(filepath.Join(claim, entries[0].Name()), to)
	}
	// Only its maker deletes a file from the claim, so one that has gone has taken the name.
	if claimErr == nil && errors.Is(sudo.Remove(filepath.Join(claim, name)), fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(requireFree(to), err, claimErr, fs.ErrExist)
}
