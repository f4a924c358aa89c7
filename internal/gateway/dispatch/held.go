package dispatch

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/proof"
)

// A gateway that was in touch a moment ago may have been cut off since. So a proof that a state is
// unspent is held until nodes that were polled after the lookup came rule out any later round. It
// then reflects every spend that was certified before the lookup. A spent state needs no such wait.

// pollEvery is the least time between two polls that a gateway makes for its lookups.
const pollEvery = 20 * time.Millisecond

type heldProof struct {
	tag   uint64
	since Instant
	Reply
}

// holds reports whether a lookup's proof may be out of date. If so, the lookup is held, sent again or refused.
func (d *Dispatcher) holds(r *request, proved Reply) bool {
	switch {
	case r.confirmed && proved.Evidence.Round() >= r.MinRound, showsSpent(r.ID, proved):
		return false
	case r.confirmed:
		d.askAgainSoon(r)
	case r.held: // this answers an earlier try
	case !d.inTouch && !d.view.InTouch():
		d.finish(r, Refused(outOfTouch), 0)
	default:
		d.stopAsking(r)
		r.held = true
		d.held = append(d.held, heldProof{r.tag(probeTry), d.now, proved})
		if len(d.held) == 1 || r.Born > d.pollAfter {
			d.pollAfter = r.Born
		}
		d.newlyHeld = true
	}
	return true
}

func showsSpent(id proof.Hash, proved Reply) bool {
	if !bytes.Contains(proved.Proof, id[:]) { // it lacks the state's leaf, so there is no need to verify it
		return false
	}
	state, err := proved.Evidence.State(id, proved.Proof, proof.Freshness{MaxAge: proof.AnyAge})
	return err == nil && state.Spent
}

// releaseHeld ends the wait of the lookups that came before the latest poll to be confirmed, or have waited too long.
func (d *Dispatcher) releaseHeld() {
	if len(d.held) == 0 {
		return
	}
	asked, newest := d.view.confirmed()
	d.held = slices.DeleteFunc(d.held, func(h heldProof) bool {
		r, _ := d.table.find(h.tag)
		switch {
		case r == nil:
		case r.state.joined(): // since an inquiry, so it has a newer proof to wait for
			r.held = false
		case asked != 0 && r.Born < asked:
			r.held, r.confirmed, r.MinRound, r.early = false, true, max(r.MinRound, newest), r.early+d.now-h.since
			if h.Evidence.Round() >= r.MinRound {
				d.finishLookup(r, h.Reply)
			} else {
				d.attend(r)
			}
		case d.now-h.since > downAfter:
			d.finish(r, Refused(outOfTouch), 0)
		default:
			return false
		}
		return true
	})
}

// pollForHeld sees that a poll goes out after each held lookup came. If it is lost, those that answer statuses do.
func (d *Dispatcher) pollForHeld() {
	if d.newlyHeld { // one may have been answered already
		d.newlyHeld = false
		d.releaseHeld()
	}
	if len(d.held) == 0 {
		return
	}
	last := Instant(d.view.polledAt.Load())
	switch {
	case last != 0 && last > d.pollAfter:
	case last != 0 && d.now < last+pollEvery:
		d.sweepDue = min(d.sweepDue, last+pollEvery)
	case d.view.polledAt.CompareAndSwap(int64(last), int64(d.now)):
		nodes := d.view.Nodes.Live(func(r *Report) bool { return isPolled(r.Node) })
		slices.SortFunc(nodes, func(a, b Report) int { return strings.Compare(a.Node.Name, b.Node.Name) })
		for _, r := range nodes {
			d.view.poll(r.Node)
		}
	}
}
