package disk

import (
	"errors"
	"os"
)

// No node runs on Windows. This is what a wallet's files need there.

func (osFS) Free() (int64, error) { return 0, errors.ErrUnsupported }

func syncData(f *os.File) error { return f.Sync() }

// syncDir does nothing: Windows does not flush a folder that is open for reading.
func syncDir(string) error { return nil }

func keepOwner(*os.File, string)       {}
func allocate(int, int64, int64) error { return errors.ErrUnsupported }
func dropCache(int) error              { return nil }
func bypassCache(int) error            { return errors.ErrUnsupported }
func (osFile) ReadAhead([]Read)        {}
