package mirror

import (
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/proof"
)

// dated reports whether the newest round's date tells its age. The genesis's date does not, as rounds
// inherit that until it has come. Nor does one that lay further ahead than a certifier allows.
func (v *view) dated(network *proof.Network) bool {
	return v.Header.Time > network.Genesis.Time && v.Header.Time <= v.since.Add(proof.MaxClockLead).UnixMilli()
}

// mayLackRoundsBefore reports whether a round that the mirror has yet to read may have been certified before a time.
// None was if its newest is dated later, as the sequencer gives no date that five certifiers' clocks have yet to reach.
// It must have been stored later too, which limits the harm if five are fast.
func (v *view) mayLackRoundsBefore(network *proof.Network, asked time.Time) bool {
	return !v.dated(network) || v.since.Before(asked) || time.UnixMilli(v.Header.Time).Before(asked)
}

// follows reports whether the next round is worth waiting for: the newest came lately, and was recent then.
// It need not be so still. At a late mirror, each round grows too old just before the next comes.
func (v *view) follows(network *proof.Network) bool {
	return v.dated(network) && max(time.Since(v.since), v.since.Sub(time.UnixMilli(v.Header.Time))) < rounds.PausedAfter(network.RoundLength)
}

// waitingRoom has the lookups of unspent states that await a later round. It is safe for concurrent use.
type waitingRoom struct {
	mu        sync.Mutex
	questions []question
}

// add loses a question that finds no room, and the gateway asks again.
func (w *waitingRoom) add(q question) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.questions) < maxQuestions {
		w.questions = append(w.questions, q)
	}
}

func (w *waitingRoom) release(ready func(question) bool) (released []question) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.questions = slices.DeleteFunc(w.questions, func(q question) bool {
		goes := ready(q)
		if goes {
			released = append(released, q)
		}
		return goes
	})
	return released
}
