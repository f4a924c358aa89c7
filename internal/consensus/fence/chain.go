package fence

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A leader that lies could give two followers different entries, and have each acknowledge its own. So within a term a
// seat notes a mark only if the digests that come with it lead there from the seat's last. A seat that has missed many
// marks skips them on a Proof of a later one. Two sets of five share a seat, so a term's marked entries are one log.
//
// Two seats can still note a rival of a marked entry, and a peer that starts would take their word for it. So a seat
// keeps what it has noted itself apart from the highest mark that it has heard of, and its grants name both.

const (
	linkTag    = "keelstone/link/2"
	digestSize = len(proof.Hash{})
	// MaxChain is more entries than a leader may have unmarked.
	MaxChain = 1 << 14
	// missers is how many seats can lack a mark that five have noted.
	missers = roster.Seats - proof.Quorum
)

// Tip names a log by its last entry. The link is zero if an earlier release stored that.
type Tip struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
	Link        proof.Hash
}

// Position is that of the last entry.
func (t Tip) Position() proof.Position { return proof.Position{Term: t.Term, Index: t.Index} }

// Next returns the tip after one more entry, of a term, whose data has this SHA-256.
func (t Tip) Next(term uint64, digest proof.Hash) Tip {
	b := append(append(make([]byte, 0, 2*sha256.BlockSize), linkTag...), t.Link[:]...)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, term), t.Index+1)
	return Tip{Term: term, Index: t.Index + 1, Link: sha256.Sum256(append(b, digest[:]...))}
}

func byTip(a, b Tip) int { return a.Position().Compare(b.Position()) }

// Chain is the digests of the last entries up to a mark, end to end, and the link before the first.
type Chain struct {
	_        struct{} `cbor:",toarray"`
	Previous proof.Hash
	Digests  []byte
}

// stretch is the tips of consecutive entries of one term.
type stretch []Tip

// leadingTo returns the tips from the one before the chain to a mark's, or only the mark's if it leads elsewhere.
func (c Chain) leadingTo(mark Tip) stretch {
	count := len(c.Digests) / digestSize
	if count > MaxChain || uint64(count) > mark.Index {
		return stretch{mark}
	}
	tips := append(make(stretch, 0, count+1), Tip{Term: mark.Term, Index: mark.Index - uint64(count), Link: c.Previous})
	for digest := range slices.Chunk(c.Digests[:count*digestSize], digestSize) {
		tips = append(tips, tips[len(tips)-1].Next(mark.Term, proof.Hash(digest)))
	}
	if tips[count] != mark {
		return stretch{mark}
	}
	return tips
}

// linkAt returns the link of a position, if the stretch has it.
func (s stretch) linkAt(p proof.Position) (proof.Hash, bool) {
	if i := p.Index - s[0].Index; i < uint64(len(s)) && s[i].Term == p.Term {
		return s[i].Link, true
	}
	return proof.Hash{}, false
}

// follows reports whether a mark is no rival of any that this seat has noted, or may have before it lost its data.
func (r *Registry) follows(n *Note) bool {
	shard := n.Claim.Shard
	tips := n.Chain.leadingTo(n.Mark.Tip())
	var proved *uint64
	rival := func(t Tip) bool {
		if link, in := tips.linkAt(t.Position()); t.Term < n.Mark.Term || in && link == t.Link {
			return false
		}
		if proved == nil {
			proved = new(n.Proof.Marked(r.env.Network.ID, r.env.Roster(), shard, tips.linkAt))
		}
		return t.Term > n.Mark.Term || t.Index > *proved
	}
	// Of five peers, three noted whatever this seat helped to mark.
	briefed := r.hearsay.briefed[shard]
	return !rival(r.record(shard).Noted) && (!r.forgot(shard) || count(briefed[:], rival) <= missers)
}

// forgot reports whether this seat may have helped to mark an entry past its record's Noted, before it lost its data.
func (r *Registry) forgot(shard uint16) bool { return r.forgotPast(shard, r.record(shard).Noted) }

func (r *Registry) forgotPast(shard uint16, noted Tip) bool {
	return byTip(Vouched(r.hearsay.briefed[shard], byTip), noted) > 0
}

// takeBriefing takes what a peer has noted of a shard, while this seat is in doubt.
func (r *Registry) takeBriefing(seat int, theirs Record) {
	briefed := r.hearsay.briefed[theirs.Claim.Shard]
	briefed[seat] = theirs.Noted
	r.hearsay.briefed[theirs.Claim.Shard] = briefed
}

// recall has a seat that forgot take a mark for its own, if that is high enough and three peers have noted it
// themselves. It is then no rival of a marked one. A mark that they have only heard of may be.
func (r *Registry) recall(seat int, theirs Record) {
	shard, tip := theirs.Claim.Shard, theirs.Noted
	if _, briefed := r.hearsay.briefed[shard]; !briefed {
		return
	}
	noted := r.hearsay.noted[shard]
	noted[seat] = tip
	r.hearsay.noted[shard] = noted
	rec, shared := r.record(shard), count(noted[:], func(t Tip) bool { return t == tip }) >= vouchers
	if shared && r.forgot(shard) && !r.forgotPast(shard, tip) && byTip(tip, rec.Mark.Tip()) <= 0 {
		rec.Noted = tip
		r.put(rec)
	}
}

// ownTip is what a grant says that this seat has noted, or nil if it cannot say. At most two honest seats cannot, as
// those brief nobody. An operator can resume any number, so they name the highest mark that they have heard of.
func (r *Registry) ownTip(shard uint16) *Tip {
	switch {
	case !r.forgot(shard):
		return new(r.record(shard).Noted)
	case r.doubts(shard):
		return new(r.known(shard).Mark.Tip())
	}
	return nil
}

func count[T any](list []T, such func(T) bool) (n int) {
	for _, each := range list {
		if such(each) {
			n++
		}
	}
	return n
}
