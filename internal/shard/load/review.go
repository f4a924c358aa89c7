package load

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/proof"
)

// review comes before anything is written to a store that has just been opened. Leaves
// that failed to read may give way to earlier ones only if the log can make up the
// difference. Otherwise they stay set aside until a source has a copy.
func (r *Loader) review() {
	store := r.target.Ledger.Store()
	setBack, newest := subtreesWith(store.SetBackFrom)
	oldest := uint64(math.MaxUint64)
	for _, subtree := range setBack {
		round, _ := store.Round(subtree)
		oldest = min(oldest, round)
	}
	r.logLeads(setBack, oldest, newest, func(leads bool) {
		if !leads {
			for _, subtree := range setBack {
				store.SetAside(subtree)
			}
		}
		aside, newest := subtreesWith(store.Aside)
		if store.ManifestLost() { // so any subtree may be there, at any round
			aside, newest = subtreesWith(func(uint8) (uint64, bool) { return r.cfg.Rounds.Number(), true })
		}
		r.logLeads(aside, 0, newest, func(leads bool) {
			r.replayAside = leads
			r.plan()
		})
	})
}

// retryEvery is how often leaves that are set aside are read again while no source has them.
const retryEvery = time.Second

// asideRetry paces that.
type asideRetry struct {
	running bool
	at      time.Duration // of the next try
	rest    time.Duration // grows with each reload, since leaves that read well may still give the wrong root
}

// retryAside loads again as soon as leaves that were set aside can be read.
func (r *Loader) retryAside(p *fetch.Progress) {
	l, retry, now := r.target.Ledger, &r.retry, r.env.Elapsed()
	if l.Loaded() || p.Misses == 0 || retry.running || now < retry.at || now-p.PageAt < retryEvery+retry.rest {
		return
	}
	if aside, _ := subtreesWith(l.Store().Aside); len(aside) == 0 {
		return
	}
	retry.running = true
	var reads bool
	l.Run(func() error {
		reads = l.Store().AsideReads()
		return nil
	}, func(error) {
		retry.running, retry.at = false, r.env.Elapsed()+retryEvery
		if reads && !l.Loaded() {
			r.reread, retry.rest = true, min(retry.rest+retryEvery, stalledAfter)
			r.Reload("leaves that failed to read can be read again")
		}
	})
}

// subtreesWith lists the subtrees for which such gives a round, with the highest of those.
func subtreesWith(such func(subtree uint8) (round uint64, ok bool)) (subtrees []uint8, highest uint64) {
	for i := range proof.Subtrees {
		if round, ok := such(uint8(i)); ok {
			subtrees, highest = append(subtrees, uint8(i)), max(highest, round)
		}
	}
	return subtrees, highest
}

// logLeads reports whether there are subtrees, and the log can bring them from one round to another.
func (r *Loader) logLeads(subtrees []uint8, first, last uint64, done func(bool)) {
	if len(subtrees) == 0 {
		done(false)
		return
	}
	l := r.target.Ledger
	var from, to chain.Round
	l.Run(func() (err error) {
		from, err = r.cfg.Rounds.Get(first)
		if err == nil {
			to, err = r.cfg.Rounds.Get(last)
		}
		return err
	}, func(err error) {
		// A shard's log has none of the leaves that it inherited.
		if err != nil || !l.Placement().In(from) || !r.canResume(from) {
			done(false)
			return
		}
		l.LogLeads(from, to, done)
	})
}
