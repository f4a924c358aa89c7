package archiver

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/archive"
)

const (
	// watchEvery is how often a replica that does not write looks at the end of a
	// chain. A writer knows it, and looks only in case the archive has changed under it.
	watchEvery, confirmEvery = 2 * time.Second, 30 * time.Second
	// A follower stands in once a chain has lacked a round and not moved for
	// standInAfter, and a further watchEvery for each replica before it.
	standInAfter = 4 * time.Second
	// writtenWithin is how long a run usually takes to appear.
	writtenWithin = 500 * time.Millisecond
)

// pen is a replica's place at the end of one chain.
//
// The leader writes, since it has each round first. But it may not reach the
// archive, or may have been rebuilt without the log that is needed. So a follower
// that sees the chain stand still writes too, until it loses a race. Any number
// of writers are safe, as only one can create the next name.
type pen struct {
	head     archive.Link // the last run, as far as this replica knows
	damaged  bool         // its header cannot be read
	sure     bool         // nothing suggests that head is out of date
	lookedAt time.Duration
	movedAt  time.Duration // when the chain last grew, or lacked nothing
	role     role
	gathered bool // the chain's runs gather rounds
}

type role int

const (
	watching role = iota
	leading
	standingIn
)

// look brings the role up to date, and the head if it is time to. The chain
// is known to need nothing up to done, and should have reached due.
func (p *pen) look(ctx context.Context, v view, chain archive.Chain, done, due uint64) error {
	lacking := done < due
	if v.leading != (p.role == leading) {
		p.role, p.sure = watching, false
		if v.leading {
			p.role = leading
		}
	}
	if !lacking {
		p.movedAt = v.now
	}
	every := confirmEvery
	if p.role == watching && lacking {
		every = max(watchEvery, v.gathering()-writtenWithin)
	}
	if p.sure && v.now-p.lookedAt < every {
		return nil
	}
	oneRun := p.sure && p.role == watching && lacking && p.gathered
	if oneRun && v.now-p.movedAt < writtenWithin {
		return nil
	}
	head, damaged, err := p.findEnd(ctx, v, chain, oneRun, due)
	// Time in which the archive was down, or hung, does not count against the other replicas.
	watchedThroughout := err == nil && p.lookedAt > 0 && v.now-p.lookedAt <= 3*watchEvery
	if !watchedThroughout || head != p.head {
		p.movedAt = v.now
	}
	p.sure = err == nil
	if err != nil {
		return err
	}
	p.head, p.damaged, p.lookedAt = head, damaged, v.now
	if p.role == watching && p.stillFor() > standInAfter+time.Duration(v.Index)*watchEvery {
		v.env.Log.Info("the archive stands still, so this follower writes it", "after", head.Last)
		p.role = standingIn
	}
	return nil
}

// findEnd first tries the next name if one run is expected. That one request then also reads the run back.
func (p *pen) findEnd(ctx context.Context, v view, chain archive.Chain, oneRun bool, due uint64) (head archive.Link, damaged bool, err error) {
	if oneRun && p.head.Last > 0 {
		next, err := v.archive.Durable().LeavesChain(v.Shard).Read(ctx, p.head.Last+1) // as the fresh check would
		if err == nil {
			v.justRead.Store(&next)
		}
		if err == nil && next.Last >= due {
			return next.Link, false, nil
		}
	}
	return chain.End(ctx, v.round.Header.Round+1)
}

// stillFor returns how long the chain is known to have lacked a round and not moved.
func (p *pen) stillFor() time.Duration { return p.lookedAt - p.movedAt }

// append has put write the next run. Losing a race is no error.
func (p *pen) append(ctx context.Context, v view, link archive.Link, put func() (size int, err error)) error {
	size, err := 0, p.checkPlace(ctx, v)
	if err == nil {
		size, err = put()
	}
	if err == nil {
		meters.ArchiveBytes.Add(float64(size))
		p.head, p.damaged, p.movedAt = link, false, v.now
		return nil
	}
	p.sure = false
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if p.role == standingIn {
		p.role = watching
	}
	return nil
}

// checkPlace looks for the label, since a run that is left in the wrong place would later pass for the archive. In a wide
// network it looks for the last run instead, which also shows that the archive has not gone back: the fresh check seldom does there.
func (p *pen) checkPlace(ctx context.Context, v view) error {
	var lost error
	if p.gathered && p.head.First > 0 && !p.damaged {
		if lost = confirmRun(ctx, v.archive.LeavesChain(v.Shard), p.head); !errors.Is(lost, errWentBack) {
			return lost
		}
	}
	return cmp.Or(v.archive.CheckLabel(ctx), lost)
}
