package pidfile

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/sudo"
)

// LockDir keeps other processes out of a folder itself, by whatever path they come to it.
// It writes nothing, so it works on a full or read-only disk.
func LockDir(path string) (io.Closer, error) {
	dir, err := sudo.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(retry) {
		err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		switch {
		case err == nil:
			return dir, nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), dir.Close())
		case time.Now().After(deadline):
			return nil, errors.Join(fmt.Errorf("another process is using %s: stop it, or give each node a folder of its own", path), dir.Close())
		}
	}
}
