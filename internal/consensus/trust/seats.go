package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// agreeing is the fewest seats that include an honest one.
const agreeing = proof.CommitteeSize - proof.Quorum + 1

// report is the handovers that a seat last said it has.
type report struct {
	key       ed25519.PublicKey // that it spoke under
	handovers []proof.Handover
}

// ending returns the handover with which, by this report, an epoch ended.
func (r report) ending(epoch uint32) (proof.Handover, bool) {
	at := slices.IndexFunc(r.handovers, func(h proof.Handover) bool { return h.Epoch == epoch })
	if at < 0 {
		return proof.Handover{}, false
	}
	return r.handovers[at], true
}

// doubt is a round of the newest known epoch that has valid votes, and cannot stand alone.
type doubt struct {
	proof.Checkpoint
	next *proof.Committee
	// question is a hash of the certificate, so an answer that repeats it was given
	// after the votes were cast, however long it then took to arrive.
	question  uint64
	confirmed ballot.Seats
}

// noteDoubt keeps the newest such round, since that vouches for the earlier ones.
func (j *Judge) noteDoubt(c proof.Checkpoint, next *proof.Committee) {
	if d := j.openDoubt(); d == nil || c.Round > d.Round {
		hash := sha256.Sum256(c.Append(nil))
		j.doubt = &doubt{Checkpoint: c, next: next, question: binary.BigEndian.Uint64(hash[:])}
	}
}

// openDoubt forgets a doubt whose epoch has ended meanwhile.
func (j *Judge) openDoubt() *doubt {
	if j.doubt != nil && j.doubt.Epoch != j.Epoch() {
		j.doubt = nil
	}
	return j.doubt
}

// Ask returns what to send to every certifier, or nil if the judge needs nothing
// from them. Call it a few times a second, and give the answers to Hear.
func (j *Judge) Ask() *wire.LatestRequest {
	j.mu.Lock()
	defer j.mu.Unlock()
	lagging := j.lagging
	j.lagging = false
	if d := j.openDoubt(); d != nil {
		return &wire.LatestRequest{ID: d.question}
	}
	if lagging {
		return &wire.LatestRequest{}
	}
	return nil
}

// AskSeats sends what Ask returns.
func (j *Judge) AskSeats(env loop.Env) {
	if question := j.Ask(); question != nil {
		loop.Broadcast(env, env.Roster().Certifiers(), question)
	}
}

// Hear takes the handovers that a node says it has. If it is answering Ask, id is the
// request's, and the list must be whole. A round that was not believed before may be now.
func (j *Judge) Hear(from roster.Node, id uint64, handovers []proof.Handover) {
	said := report{from.Key, handovers}
	if from.Role == roster.Certifier {
		j.hearSeat(from.Index, id, said)
	}
	for {
		h, more := said.ending(j.Epoch())
		if !more || !j.learnAgreed(h) && j.learnAlone(h) != nil {
			return
		}
	}
}

// Knows reports the first of some handovers that is not believed.
func (j *Judge) Knows(handovers []proof.Handover) error {
	for _, h := range handovers {
		if known, _ := j.verifier.Handover(h.Epoch); known.Header != h.Header {
			return fmt.Errorf("round %d is not known to end epoch %d", h.Round, h.Epoch)
		}
	}
	return nil
}

func (j *Judge) hearSeat(seat int, id uint64, said report) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.reports[seat] = said
	d := j.openDoubt()
	if d == nil || id != d.question {
		return
	}
	if end, ended := said.ending(d.Epoch); ended && end.Header != d.Header {
		return
	}
	d.confirmed.Add(seat)
	if !d.confirmed.Quorum() {
		return
	}
	j.doubt = nil
	j.settle(d.Header)
	if d.next != nil {
		_ = j.verifier.Learn(proof.Handover{Checkpoint: d.Checkpoint, Next: *d.next}) // an error leaves the epoch open
	}
}

// learnAgreed learns a handover if three seats have it, and reports whether it did.
// What a seat said under a key that the roster has since replaced does not count.
func (j *Judge) learnAgreed(h proof.Handover) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	var copies []proof.Handover
	for seat, r := range j.reports {
		holder, listed := j.roster().Node(roster.CertifierName(seat))
		if theirs, ok := r.ending(h.Epoch); ok && theirs.Header == h.Header && (!listed || holder.Key.Equal(r.key)) {
			copies = append(copies, theirs)
		}
	}
	// A liar's copy may have false votes.
	return len(copies) >= agreeing && slices.ContainsFunc(copies, func(h proof.Handover) bool { return j.verifier.Learn(h) == nil })
}
