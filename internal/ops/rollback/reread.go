package rollback

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// rereads is a candidate's side of Request.Reread. Polls are known by their nonces, by seat.
type rereads struct {
	asked, served [roster.Seats]uint64
	end           uint64
	reading       string // the place, while a job runs. One that hangs holds up no read of another
	nextTry       time.Duration
}

// endFor notes a seat's poll, and returns Answer.RereadEnd.
func (r *rereads) endFor(seat int, nonce uint64) *uint64 {
	if r.asked[seat] = nonce; r.served[seat] != nonce {
		return nil
	}
	return new(r.end)
}

// reread reads the archive to its end, if a poll waits for that.
func (r *archiveReader) reread(known wire.Latest) {
	state, nodes := &r.rereads, r.env.Roster()
	if state.asked == state.served || nodes.Archive == "" || state.reading == nodes.Archive || r.env.Elapsed() < state.nextTry {
		return
	}
	found, asked := archived{place: nodes.Archive}, state.asked
	state.reading = found.place
	r.env.Go(func() { found.err = r.read(&found, known, nodes.Shards(), nil) }, func() {
		if state.reading != found.place {
			return
		}
		state.reading, state.nextTry = "", r.env.Elapsed()+retryArchive
		if found.err == nil {
			state.served, state.end = asked, found.reach
		}
		r.found(found.newest, found.early)
	})
}
