package dispatch

import (
	"slices"

	"keelstone.example/keelstone/internal/gateway/fresh"
)

// A gateway that was in touch a moment ago may have been cut off since. So a proof that a state is
// unspent is held until five seats, polled after the lookup came, rule out any later round. It then
// reflects every spend that was certified before the lookup. A spent state needs no such wait.
// The same poll shows whether the state may be pending: see marks.go.
//
// The seats are polled while the replica is asked, so a lookup waits for the slower of the two. If they name a
// later round than the proof's, the lookup keeps their confirmation, and asks a replica again. So it never
// chases the newest round: one more proof ends it.

// polled is what a lookup has from when it is first enrolled in a poll.
type polled struct {
	polls      []*fresh.Poll
	firstPoll  [1]*fresh.Poll // room for those of most lookups
	enrolledAt Instant        // in the latest

	proved Reply // while it is held
	heldAt Instant

	confirmation *fresh.Confirmation // once it is confirmed
	path         []byte

	// A confirmed lookup may be held for more seats to name their marks: until marksBy,
	// or if it is hopeless, until another poll, as no log would satisfy five of those asked.
	awaitsMarks, hopeless bool
	marksBy               Instant
}

// pollShare is the lookups that one dispatcher has in a poll.
type pollShare struct {
	poll    *fresh.Poll
	lookups []enrolment
}

type enrolment struct {
	tag  uint64
	leaf int
}

// holds reports whether a lookup's proof may be out of date. If so, the lookup is held, sent again or refused.
// If not, the proof is given its confirmation.
func (d *Dispatcher) holds(r *request, proved *Reply) bool {
	switch {
	case d.showsSpent(r, proved.Proof):
		return false
	case r.held: // this answers an earlier try
	case r.confirmed && proved.Evidence.Round() < r.MinRound:
		d.askAgainSoon(r)
	case r.confirmed && d.polled[r.slot].confirmation.Epoch == proved.Evidence.Header().NextEpoch():
		if d.mayBePending(r, proved) {
			return true
		}
		if h := d.polled[r.slot]; !r.Nonce.IsZero() {
			proved.Confirmation, proved.NoncePath = h.confirmation, h.path
		}
		return false
	case !d.inTouch && !d.view.MayConfirm(fresh.Wait):
		d.finish(r, Refused(outOfTouch), 0)
	case d.view.Mirror:
		return false
	default:
		if r.confirmed || !r.enrolled { // the committee has changed since, or its proof has come by way of a spend
			r.confirmed = false
			d.enrol(r)
		}
		d.hold(r, proved)
		d.table.due[r.slot] = d.polled[r.slot].enrolledAt + recheckEvery
	}
	return true
}

func (d *Dispatcher) hold(r *request, proved *Reply) {
	d.stopAsking(r)
	h := d.polled[r.slot]
	r.held, h.proved, h.heldAt = true, *proved, d.now
}

// unhold returns the proof that was held.
func (d *Dispatcher) unhold(r *request) Reply {
	h := d.polled[r.slot]
	r.held, r.early = false, r.early+d.now-h.heldAt
	return h.proved
}

// showsSpent takes a proof at its word. One that claims a leaf falsely does not verify, so it shows its client nothing, confirmed or not.
func (d *Dispatcher) showsSpent(r *request, stateProof []byte) bool {
	own, _ := FindLeaf(d.view.shape, r.ID, stateProof)
	return own != nil
}

// enrol puts a lookup in the next poll. Its earlier polls still count, however slow the link is.
func (d *Dispatcher) enrol(r *request) {
	p, leaf := d.view.polls.Enrol(r.Nonce, d.owners[r.ID[0]].shard)
	if n := len(d.polls); n == 0 || d.polls[n-1].poll != p {
		d.polls = append(d.polls, pollShare{poll: p})
	}
	last := &d.polls[len(d.polls)-1]
	last.lookups = append(last.lookups, enrolment{r.tag(probeTry), leaf})
	if !r.enrolled {
		h := new(polled)
		r.enrolled, d.polled[r.slot], h.polls = true, h, h.firstPoll[:0]
	}
	h := d.polled[r.slot]
	h.polls, h.enrolledAt = append(h.polls, p), d.now
}

// attendHeld polls again for a lookup that is still held. A message may have been
// lost, a seat may have been starting, or the committee may have changed.
func (d *Dispatcher) attendHeld(r *request) {
	h := d.polled[r.slot]
	if !d.inTouch || d.now-h.heldAt > fresh.Wait || h.awaitsMarks && d.now-h.marksBy > fresh.Wait {
		d.unhold(r)
		d.finish(r, Refused(outOfTouch), 0)
		return
	}
	if d.now-h.enrolledAt >= recheckEvery {
		d.enrol(r)
	}
	if r.confirmed {
		d.attendAwaitingMarks(r, h)
	}
}

// releaseHeld ends the wait of the lookups whose polls are confirmed.
func (d *Dispatcher) releaseHeld() {
	d.reviewMarks()
	if len(d.polls) == 0 {
		return
	}
	newest := d.tip.Newest.Header()
	var confirmed []pollShare // releasing one may enrol it again
	d.polls = slices.DeleteFunc(d.polls, func(e pollShare) bool {
		c, lapsed := d.view.polls.Outcome(e.poll, &newest, d.now)
		if c != nil {
			confirmed = append(confirmed, e)
		}
		return c != nil || lapsed
	})
	for _, e := range confirmed {
		for _, l := range e.lookups {
			if r, _ := d.table.find(l.tag); r != nil && r.enrolled && !r.confirmed {
				d.takeConfirmation(r, e.poll, l.leaf)
			}
		}
	}
}

// takeConfirmation reads a poll that has been confirmed, and so no longer changes.
func (d *Dispatcher) takeConfirmation(r *request, p *fresh.Poll, leaf int) {
	h := d.polled[r.slot]
	r.confirmed, r.MinRound, h.confirmation = true, max(r.MinRound, p.Confirmation().Round), p.Confirmation()
	if !r.Nonce.IsZero() {
		h.path = p.Path(leaf)
	}
	if !r.held {
		return
	}
	if proved := d.unhold(r); proved.Evidence.Round() >= r.MinRound {
		d.finishLookup(r, proved)
		return
	}
	r.carriedAt = 0 // if its shard is down, the seats have their time again to carry the proof on
	d.attend(r)
}

// unenrol drops a lookup's held proof and its confirmation.
func (d *Dispatcher) unenrol(r *request) {
	if r.enrolled {
		r.enrolled, r.held, r.confirmed = false, false, false
		delete(d.polled, r.slot)
	}
}

// flushPoll sees that the poll in which this dispatcher's latest lookups wait goes out.
func (d *Dispatcher) flushPoll() {
	if len(d.polls) > 0 {
		d.flushDue = min(d.flushDue, d.view.polls.Send(d.now))
	}
}
