package disk

import (
	"errors"
	"os"
	"syscall"
)

// No node runs on Windows. This is what a wallet's files need there.

func (osFS) Free() (int64, error) { return 0, errors.ErrUnsupported }

func syncData(f *os.File) error { return f.Sync() }

// syncDir opens the folder for writing, as Windows flushes no other handle.
func syncDir(dir string) error {
	d, err := os.OpenFile(dir, os.O_RDWR|syscall.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func keepOwner(*os.File, string)       {}
func allocate(int, int64, int64) error { return errors.ErrUnsupported }
func punch(int, int64, int64) error    { return nil }
func unpunch(int, int64, int64) error  { return nil }
func dropCache(int) error              { return nil }
func bypassCache(int) error            { return errors.ErrUnsupported }
func (osFile) ReadAhead([]Read)        {}
