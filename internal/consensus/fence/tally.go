package fence

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// chainSlack is how many marked entries' digests a leader keeps, so that a seat which is a little slow need not verify a Proof.
const chainSlack = 16

// tally is a leader's count of the seats' answers, and the part of its term's log that those may name.
type tally struct {
	env   loop.Env
	shard uint16

	tips    stretch // from a little before the marked index to the log's end
	digests []byte  // of all but the first of those

	notes       [roster.Seats]SeatNote // each seat's newest, or one with no index
	generations Generations            // of the same
	verified    [roster.Seats]bool

	marked uint64
	proof  *Proof // of that
}

func (t *tally) extend(digest proof.Hash) {
	last := t.tips[len(t.tips)-1]
	t.tips, t.digests = append(t.tips, last.Next(last.Term, digest)), append(t.digests, digest[:]...)
}

func (t *tally) first() uint64 { return t.tips[0].Index }

func (t *tally) link(index uint64) proof.Hash { return t.tips[index-t.first()].Link }

// chain leads from one index to another. Messages share its digests, which are never overwritten.
func (t *tally) chain(after, upTo uint64) Chain {
	if after >= upTo {
		return Chain{}
	}
	offset := func(index uint64) int { return int(index-t.first()) * digestSize }
	return Chain{Previous: t.link(after), Digests: slices.Clip(t.digests[offset(after):offset(upTo)])}
}

// take reports whether an answer is newer than its seat's last, and so has been counted.
func (t *tally) take(seat int, n *Noted) bool {
	if cmp.Or(cmp.Compare(n.Generation, t.generations[seat]), cmp.Compare(n.Index, t.notes[seat].Index)) <= 0 {
		return false
	}
	t.notes[seat] = SeatNote{Seat: uint8(seat), Index: n.Index, Signature: n.Signature, Warrant: n.Warrant}
	t.generations[seat], t.verified[seat] = n.Generation, false
	for p, index := t.best(); p != nil; p, index = t.best() {
		if t.verify(p) {
			t.marked, t.proof = index, p
			t.trim()
		}
	}
	return true
}

// reached is the highest index that five answers reach, whatever their generations.
func (t *tally) reached() uint64 {
	var noted [roster.Seats]uint64
	for seat, r := range t.notes {
		noted[seat] = r.Index
	}
	return fifthHighest(noted)
}

// best returns the five answers of one generation that reach furthest, if they pass the
// proof, or would renew it in a later generation. They may not be verified.
func (t *tally) best() (p *Proof, index uint64) {
	var seats []int
	reached := t.reached()
	for _, r := range t.notes {
		if r.Index > index && r.Index >= t.marked && r.Index <= reached {
			if five := t.generations.Quorum(func(seat int) bool { return t.notes[seat].Index >= r.Index }); five != nil {
				seats, index = five, r.Index
			}
		}
	}
	if seats == nil || index == t.marked && t.generations[seats[0]] <= t.proof.Generation {
		return nil, 0
	}
	p = &Proof{Term: t.tips[0].Term, Generation: t.generations[seats[0]]}
	for _, seat := range seats {
		p.Notes = append(p.Notes, t.notes[seat])
	}
	return p, index
}

// verify reports whether all of a proof's notes are genuine, and forgets those that are not.
func (t *tally) verify(p *Proof) bool {
	unchecked := slices.DeleteFunc(slices.Clone(p.Notes), func(r SeatNote) bool { return t.verified[r.Seat] })
	verdicts := p.verify(t.env.Network.ID, t.env.Roster(), t.shard, unchecked, t.tips.linkAt)
	for i, r := range unchecked {
		if t.verified[r.Seat] = verdicts[i]; !verdicts[i] {
			t.notes[r.Seat] = SeatNote{}
		}
	}
	return !slices.Contains(verdicts, false)
}

func (t *tally) trim() {
	if passed := int(t.marked-t.first()) - chainSlack; passed > 0 {
		t.tips, t.digests = t.tips[passed:], t.digests[passed*digestSize:]
	}
}

// widened returns the proof with the other seats' answers that have come since, or nil if nothing is marked.
func (t *tally) widened() *Proof {
	if t.proof == nil {
		return nil
	}
	p := *t.proof
	p.Notes = slices.Clip(p.Notes)
	for seat, r := range t.notes {
		listed := slices.ContainsFunc(p.Notes, func(listed SeatNote) bool { return listed.Seat == r.Seat })
		if !listed && r.Index >= t.marked && t.generations[seat] == p.Generation {
			p.Notes = append(p.Notes, r)
		}
	}
	return &p
}
