package fence

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/proof"
)

// SeatNote is a seat's signed word that it has synced the mark of an entry. What it signs
// also names the entry's term and link, which its reader must have from a log, and a generation.
type SeatNote struct {
	_         struct{} `cbor:",toarray"`
	Seat      uint8
	Index     uint64
	Signature Signature
	Warrant   *wire.Warrant // of the key that signed, unless that is the seat's own
}

// SignNoted returns the answer of the seat that holds key, and has noted a tip of a shard's log.
func SignNoted(network proof.Hash, key ed25519.PrivateKey, shard uint16, seat uint8, tip Tip, generation uint64) *Noted {
	return &Noted{Term: tip.Term, Index: tip.Index, Generation: generation, Signature: sign(key, notedMessage(network, shard, seat, tip, generation))}
}

func notedMessage(network proof.Hash, shard uint16, seat uint8, tip Tip, generation uint64) []byte {
	return binary.BigEndian.AppendUint64(append(statement(notedTag, network, shard, seat, tip.Term, tip.Index), tip.Link[:]...), generation)
}

// Proof shows how far a term is marked: up to the fifth highest of its notes. It may have more
// than five, for a reader whose roster lacks a new certifier. A leader sends it to its followers.
type Proof struct {
	_          struct{} `cbor:",toarray"`
	Term       uint64
	Generation uint64
	Notes      []SeatNote
}

// Links returns the link of a position in some log, if that holds it.
type Links func(proof.Position) (proof.Hash, bool)

// Within reports whether a log holds the positions of five notes, so that Marked can judge them.
func (p *Proof) Within(links Links) bool { return len(p.within(links)) >= proof.Quorum }

func (p *Proof) within(links Links) []SeatNote {
	if p == nil || len(p.Notes) > roster.Seats {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.Notes), func(r SeatNote) bool {
		_, held := links(proof.Position{Term: p.Term, Index: r.Index})
		return !held || int(r.Seat) >= roster.Seats
	})
}

// Marked returns the index up to which five seats have noted a log's own entries, or zero.
// Only present keys count, as a retired one may be in anyone's hands. The leader renews its proof: see Marker.Stranded.
func (p *Proof) Marked(network proof.Hash, nodes *roster.Roster, shard uint16, links Links) uint64 {
	notes := p.within(links)
	if len(notes) < proof.Quorum {
		return 0
	}
	var noted [roster.Seats]uint64
	for i, valid := range p.verify(network, nodes, shard, notes, links) {
		if valid {
			noted[notes[i].Seat] = notes[i].Index
		}
	}
	return fifthHighest(noted)
}

// verify reports which of some notes the seats' present keys signed.
func (p *Proof) verify(network proof.Hash, nodes *roster.Roster, shard uint16, notes []SeatNote, links Links) []bool {
	batch, ends := make([]sigcheck.Signed, 0, len(notes)), make([]int, len(notes)+1)
	for i, r := range notes {
		seat, _ := nodes.Node(roster.CertifierName(int(r.Seat)))
		batch = append(batch, p.signed(network, seat.Key, shard, r, links)...)
		ends[i+1] = len(batch)
	}
	verdicts, valid := sigcheck.Messages(batch), make([]bool, len(notes))
	for i := range valid {
		valid[i] = !slices.Contains(verdicts[ends[i]:ends[i+1]], false)
	}
	return valid
}

// signed returns the signatures that must all be valid for a note to be that of a seat with this key.
func (p *Proof) signed(network proof.Hash, seatKey ed25519.PublicKey, shard uint16, r SeatNote, links Links) []sigcheck.Signed {
	var key proof.PublicKey
	copy(key[:], seatKey)
	link, _ := links(proof.Position{Term: p.Term, Index: r.Index})
	message := notedMessage(network, shard, r.Seat, Tip{Term: p.Term, Index: r.Index, Link: link}, p.Generation)
	if w := r.Warrant; w != nil {
		return []sigcheck.Signed{
			{Key: key, Message: w.Statement(network, p.Generation), Signature: w.Signature},
			{Key: w.Key, Message: message, Signature: proof.Signature(r.Signature)},
		}
	}
	return []sigcheck.Signed{{Key: key, Message: message, Signature: proof.Signature(r.Signature)}}
}

// signedTip is the last answer that a seat signed for a shard. An idle leader asks for it again and again.
type signedTip struct {
	tip    Tip
	answer *Noted
}

// answerNote returns this seat's word of its own last mark, which may be later than the Note's.
func (r *Registry) answerNote(n *Note) any {
	shard, generation := n.Claim.Shard, r.env.Entry().Generation()
	tip, last := r.record(shard).Noted, r.signed[shard]
	if last.tip != tip || last.answer.Generation != generation {
		key, warrant := r.env.Deputy(generation)
		if key == nil {
			return nil
		}
		self, _ := r.env.Roster().Node(r.env.Name)
		last = signedTip{tip, SignNoted(r.env.Network.ID, key, shard, uint8(self.Index), tip, generation)}
		last.answer.Warrant, r.signed[shard] = warrant, last
	}
	answer := *last.answer
	answer.Sent = n.Sent
	return &answer
}
