package gateway

import "time"

const (
	// errandWait is how long the periodic work waits for a disk.
	errandWait = 100 * time.Millisecond
	// After maxUnread seconds in which the tokens file could not be reread, it may hold a revocation.
	maxUnread = 10
)

// errand is periodic work on a disk, which may hang. It belongs to one goroutine.
type errand struct {
	done   chan struct{} // of the last run
	missed int
}

// run starts work, unless its last run has not ended. It returns how many runs in a row were missed so.
func (e *errand) run(work func()) (missed int) {
	if e.done != nil {
		select {
		case <-e.done:
		default:
			e.missed++
			return e.missed
		}
	}
	done := make(chan struct{})
	e.done, e.missed = done, 0
	go func() {
		defer close(done)
		work()
	}()
	select {
	case <-done:
	case <-time.After(errandWait):
	}
	return 0
}

// tendFiles is called every second.
func (g *Gateway) tendFiles() {
	if g.reloading.run(g.reloadFiles) == maxUnread {
		g.access.Lapse()
		g.config.Log.Error("honouring no token, and taking no spends, as reading the tokens file or the TLS certificate hangs", "file", g.config.TokensFile)
	}
	g.saving.run(g.saveHandovers)
}

func (g *Gateway) reloadFiles() {
	if err := g.access.Reload(); err != nil {
		g.config.Log.Error("honouring no token, and taking no spends, until the tokens file is put right", "error", err)
	}
	if g.keyPair != nil {
		if err := g.keyPair.Reload(time.Now()); err != nil {
			g.config.Log.Error("keeping the previous TLS certificate", "error", err)
		}
	}
}
