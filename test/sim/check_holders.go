package sim

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// offered names a shard's slices for one round.
type offered struct {
	shard uint16
	round uint64
}

// holders is what each certifier last told one sequencer of each slice.
type holders map[offered][proof.CommitteeSize]ballot.SliceHeld

func (h holders) note(seat int, m *ballot.SliceHeld) {
	key := offered{m.Shard, m.Round}
	words := h[key]
	words[seat] = *m
	h[key] = words
}

// shortOfHolders reports whether a shard did all that it could for a round, and
// the committee failed it: every certifier in working order vouched for its
// slice, fewer than five did in all, and a liar was among those that did not.
// That takes three faulty certifiers. If none lies, the sequencer can see that
// it has no quorum.
func (l *life) shortOfHolders(slice offered, closed time.Duration) bool {
	words := l.holders[slice]
	var vouched ballot.SliceHeld
	for _, m := range l.m.run.certifiers() {
		if !m.sound() || m.unsoundAt >= closed {
			continue
		}
		word := words[m.id.Index]
		if vouched = cmp.Or(vouched, word); word.Inserted == 0 || word != vouched {
			return false
		}
	}
	withheld := slices.ContainsFunc(l.m.run.certifiers(), func(m *machine) bool { return m.lie != honest && words[m.id.Index] != vouched })
	agreeing := slices.DeleteFunc(words[:], func(word ballot.SliceHeld) bool { return word != vouched })
	return vouched.Inserted > 0 && withheld && len(agreeing) < quorum
}

// sound reports whether a certifier is honest, running, and under no fault.
func (m *machine) sound() bool { return m.lie == honest && m.Up() && m.troubles == 0 }
