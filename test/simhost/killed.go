package simhost

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"keelstone.example/keelstone/internal/cluster/config"
)

// A killed goroutine still runs its deferred calls, which a killed process does not. So it would
// leave its folder as a clean stop does, and a test that restarts it would not be testing a crash.

func (p *program) wasKilled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.killed
}

// isDying reports whether the program was killed, and has yet to end.
func (p *program) isDying() bool {
	select {
	case <-p.done:
		return false
	default:
		return p.wasKilled()
	}
}

// sync is disk.SyncFile. It fails in a dying node's folder. A file is synced before
// it takes another's name, so the node stores no last state, such as a new stamp.
func (all *programs) sync(f *os.File) error {
	path, err := filepath.Abs(f.Name())
	if err != nil {
		return err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.started {
		if p.folder != "" && strings.HasPrefix(path, p.folder+"/") && p.isDying() {
			return syscall.EIO
		}
	}
	return nil
}

// leavePIDFile puts back the file that a killed node has removed on its way out.
func (p *program) leavePIDFile() {
	if p.folder == "" || !p.wasKilled() {
		return
	}
	if f, err := os.OpenFile(config.PathIn(p.folder, config.PIDFile), os.O_CREATE, 0o644); err == nil { // or else its folder has gone
		f.Close()
	}
}
