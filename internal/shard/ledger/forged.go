package ledger

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// A spend that its owner did not sign is a loser: it adds no leaf, and does not come first for its state. Only a leader that
// lies logs one, and no seat attests it. So a follower stores a large entry unchecked, and builds each round as if all
// were signed. Its signatures are checked only on doubt:
//
//   - by a new leader, before it takes any spend or offers any slice;
//   - by every replica, for the one spend that a seat has refused, so as to be rid of the leader;
//   - by a follower that is asked to cosign fewer leaves than there are spends;
//   - by a replica that misses a round's root, or has none to compare with;
//   - by an archiver, if another leader logged it, or a round took fewer leaves than there are spends.
//
// A round that takes every spend needs no other check. Seats and cosigner sign a digest of the spends' bytes, so five
// seats have checked the very signatures in the cosigner's log. The journal's entry is checking-on-doubt.md.

const (
	// vettedSpends is the most in an entry that a follower checks before it stores it. A shard with entries
	// so small has time to spare, and is then rid of a leader that lies before the entry is marked.
	vettedSpends = 64
	maxCheckJobs = 16
)

// unsigned returns a flag for each spend of a batch that its owner did not sign, or nil if there is none.
func unsigned(network proof.Hash, spends spendbatch.Batch, count int) []bool {
	flags := make([]bool, count)
	sigcheck.Spends(network, spends, make([]proof.Hash, count), flags)
	if !slices.Contains(flags, false) {
		return nil
	}
	for slot, signed := range flags {
		flags[slot] = !signed
	}
	return flags
}

// forgedIn is unsigned for the spends of a stored entry. It is slow.
func forgedIn(network proof.Hash, spends spendbatch.Batch) []bool {
	if count, whole := spends.Count(); whole && count > vettedSpends {
		return unsigned(network, spends, count)
	}
	return nil
}

// ForgedAt reports whether a stored entry has a spend at a slot, and its owner did not sign that.
func ForgedAt(network proof.Hash, data []byte, slot int) bool {
	for i, spend := range SpendsOf(data).All() {
		if i == slot {
			return unsigned(network, spendbatch.Batch(spend), 1) != nil
		}
	}
	return false
}

// Signed returns the spends that each stored entry offers a round, less any that its owner did not sign, and reports
// whether that is all of them. It does not check those of the trusted term, if that is not zero. It is slow.
func Signed(network proof.Hash, entries []shardlog.Entry, round, trusted uint64) (signed []spendbatch.Batch, all bool) {
	signed = make([]spendbatch.Batch, len(entries))
	var forged atomic.Bool
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, e := range entries {
		offered := Offered(e.Data, round)
		if signed[i] = offered; e.Term == trusted {
			continue
		}
		group.Go(func() error {
			if signed[i] = signedOf(network, offered); len(signed[i]) < len(offered) {
				forged.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // it has no errors
	return signed, !forged.Load()
}

func signedOf(network proof.Hash, spends spendbatch.Batch) (signed spendbatch.Batch) {
	forged := forgedIn(network, spends)
	if forged == nil {
		return spends
	}
	for slot, spend := range spends.All() {
		if !forged[slot] {
			signed = append(signed, spend...)
		}
	}
	return signed
}

// Checked returns the entry, or a copy that knows which of its spends are forged. data is its stored form. It is slow.
func (e *Entry) Checked(network proof.Hash, data []byte) *Entry {
	forged := forgedIn(network, SpendsOf(data))
	if forged == nil {
		return e
	}
	checked := *e
	checked.forged = forged
	return &checked
}

// Forged reports whether a slot's spend is known not to be its owner's.
func (e *Entry) Forged(slot int) bool { return e.forged != nil && e.forged[slot] }

// doubted returns the places in the tail of the entries up to an index whose signatures nobody here has checked.
func (l *Ledger) doubted(upTo uint64) (places []int) {
	for i, e := range l.tail.entries {
		if l.checked < e.At.Index && e.At.Index <= upTo && len(e.Leaves) > vettedSpends && e.Offers(l.Round()+1) {
			places = append(places, i)
		}
	}
	return places
}

// CheckUpTo starts to check the tail's signatures up to an index, and reports whether any need that. Nothing is built
// meanwhile, and the ledger then advances. Overlays are dropped if it finds a forgery. Call it only when nothing is being built.
func (l *Ledger) CheckUpTo(index uint64) (begun bool) {
	places := l.doubted(index)
	if len(places) == 0 {
		return false
	}
	l.building = true
	entries, read := make([]*Entry, len(places)), make([]bool, len(places))
	for i, place := range places {
		entries[i] = l.tail.entries[place]
	}
	jobs := min(len(entries), maxCheckJobs)
	running := jobs
	for job := range jobs {
		l.runAndAdvance(func() error {
			for i := job; i < len(entries); i += jobs {
				if data := l.stored(entries[i]); data != nil {
					entries[i], read[i] = entries[i].Checked(l.env.Network.ID, data), true
				}
			}
			return nil
		}, func(error) bool {
			if running--; running > 0 {
				return false
			}
			l.building = false
			if slices.Contains(read, false) { // the log mends itself
				return false
			}
			l.takeChecked(places, entries)
			return true
		})
	}
	return true
}

// takeChecked puts entries back in their places, which no round has moved meanwhile.
func (l *Ledger) takeChecked(places []int, entries []*Entry) {
	l.checked = entries[len(entries)-1].At.Index
	for i, e := range entries {
		if e != l.tail.entries[places[i]] {
			l.env.Log.Error("the log has spends that their owners did not sign: a leader has lied, or its memory is bad", "entry", e.At)
			l.tail.entries = slices.Clone(l.tail.entries) // jobs may hold the list
			l.tail.entries[places[i]] = e
			l.KeepOverlays(0)
		}
	}
}

// stored returns a marked entry's stored form, or nil if that cannot be read now. It may need the disk.
func (l *Ledger) stored(e *Entry) []byte {
	if read, _ := l.cfg.Log.Read(e.At.Index-1, e.At.Index); len(read) == 1 {
		return read[0].Data
	}
	return nil
}
