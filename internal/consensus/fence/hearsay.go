package fence

import (
	"cmp"
	"maps"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// hearsay is what peers say they hold, beyond this certifier's own records.
//
// A certifier that lost its disk may hear of a mark from only one honest peer,
// so one peer's word must count. But that peer may be a liar with a former key,
// and a certifier whose roster is out of date cannot tell. So one peer's word
// counts only while its signer is in the roster, and is neither stored nor
// passed on. It becomes a record when three peers vouch for it, or by Adopt.
//
// What does not count may be true all the same, and be what the seat has forgotten. So the five
// peers that brief it must be five from which it has taken everything, and it is briefed again
// if a new roster takes some of that back. Five honest peers soon elect a leader with a present key.
type hearsay struct {
	reports map[uint16][roster.Seats]Record // by shard
	noted   map[uint16][roster.Seats]Tip    // each peer's own mark, as it last said

	// believed is the highest of each shard's reports that present keys signed,
	// as judged by the roster of that version.
	believed      map[uint16]Record
	rosterVersion uint64

	// Of what was merged in doubt: the highest that was taken, and each peer's claim and own mark.
	relied  map[uint16]Record
	claims  map[uint16][roster.Seats]Claim
	briefed map[uint16][roster.Seats]Tip
	onLapse func()
}

func newHearsay(rosterVersion uint64) hearsay {
	return hearsay{
		reports: map[uint16][roster.Seats]Record{}, noted: map[uint16][roster.Seats]Tip{}, believed: map[uint16]Record{}, rosterVersion: rosterVersion,
		relied: map[uint16]Record{}, claims: map[uint16][roster.Seats]Claim{}, briefed: map[uint16][roster.Seats]Tip{}, onLapse: func() {},
	}
}

// OnLapse sets what to call when a record that was merged in doubt no longer counts. It must call Doubt, and count the peers anew.
func (r *Registry) OnLapse(catchUpAgain func()) { r.hearsay.onLapse = catchUpAgain }

// Merge takes in the records of the peer in a seat, and reports whether replicas are now held to all of them.
// If not, that answer must not count towards the end of a doubt.
func (r *Registry) Merge(seat int, peer Export) (held bool) {
	for _, theirs := range peer[:min(len(peer), roster.MaxShards)] {
		r.hear(seat, theirs)
	}
	held = true
	for _, theirs := range peer {
		switch shard := theirs.Claim.Shard; {
		case r.lacks(theirs):
			held = false
		case r.LacksPeers() && !r.ended(theirs.Claim):
			r.hearsay.relied[shard] = r.hearsay.relied[shard].raisedTo(theirs)
			r.noteClaim(seat, theirs.Claim)
			r.takeBriefing(seat, theirs)
		}
		r.recall(seat, theirs)
	}
	r.flush()
	return held
}

// noteClaim keeps a peer's claim as a possible rival, unless no replica can have signed it.
func (r *Registry) noteClaim(seat int, c Claim) {
	if c == r.known(c.Shard).Claim || !roster.Forged(c.Verify(r.env.Network.ID, r.env.Roster())) {
		claims := r.hearsay.claims[c.Shard]
		claims[seat] = c
		r.hearsay.claims[c.Shard] = claims
	}
}

// hear takes one record. It skips whatever no replica can have signed.
func (r *Registry) hear(seat int, theirs Record) {
	network, nodes, shard := r.env.Network.ID, r.env.Roster(), theirs.Claim.Shard
	ours := r.record(shard)
	if ours.raisedTo(theirs) == ours || theirs.Mark.Term > theirs.Claim.Term {
		return
	}
	if roster.Forged(theirs.Claim.Verify(network, nodes)) || roster.Forged(theirs.Mark.Verify(network, nodes, shard)) {
		return
	}
	reports := r.hearsay.reports[shard]
	reports[seat] = theirs
	r.hearsay.reports[shard] = reports
	r.put(ours.raisedTo(Record{Claim: Vouched(reports, byClaim).Claim, Mark: sharedMark(reports)}))
	if r.Confirmed(shard) > ours.Claim.Term {
		r.believeReports(shard) // earlier ones may now be plausible
	}
	r.believe(shard, theirs)
}

// sharedMark returns the highest mark that three peers show. The third highest may be a liar's, which no log holds.
func sharedMark(reports [roster.Seats]Record) Mark {
	var highest Record
	shown := map[Mark]int{}
	for _, report := range reports {
		if shown[report.Mark]++; shown[report.Mark] == vouchers && byMark(report, highest) > 0 {
			highest = report
		}
	}
	return highest.Mark
}

// lacks reports whether a record of a log that may go on is above what replicas are held to.
func (r *Registry) lacks(rec Record) bool {
	known := r.known(rec.Claim.Shard)
	return known.raisedTo(rec) != known && !r.ended(rec.Claim)
}

func (r *Registry) ended(c Claim) bool { return r.restarted(c) || r.env.Roster().Drops(c.Shard) }

// rival returns another claim to the term of a record, if that has no mark and a peer showed one while the seat
// was in doubt. The seat may have granted either, so it grants neither, and has not recovered until a leader moves on.
func (r *Registry) rival(rec Record) (other Claim, contested bool) {
	if rec.Mark.Term < rec.Claim.Term && !r.ended(rec.Claim) {
		for _, c := range r.hearsay.claims[rec.Claim.Shard] {
			if c.Term == rec.Claim.Term && c != rec.Claim {
				return c, true
			}
		}
	}
	return Claim{}, false
}

func byClaim(a, b Record) int { return cmp.Compare(a.Claim.Term, b.Claim.Term) }
func byMark(a, b Record) int  { return a.Mark.Position().Compare(b.Mark.Position()) }

// raisedTo returns the higher claim and the higher mark of two records.
func (rec Record) raisedTo(other Record) Record {
	if byClaim(other, rec) > 0 {
		rec.Claim = other.Claim
	}
	if byMark(other, rec) > 0 && other.Mark.Term <= rec.Claim.Term {
		rec.Mark = other.Mark
	}
	return rec
}

// believe takes, on one peer's word, the parts of its report that present keys signed.
func (r *Registry) believe(shard uint16, report Record) {
	if !Plausible(report.Claim.Term, r.Confirmed(shard)) || !r.Credible(report.Claim) {
		report.Claim = Claim{}
	}
	if !report.Mark.current(r.env.Network.ID, r.env.Roster(), shard) {
		report.Mark = Mark{}
	}
	r.hearsay.believed[shard] = r.record(shard).raisedTo(r.hearsay.believed[shard]).raisedTo(report)
}

// known is a shard's record, raised by what is believed. It is what replicas are held to.
func (r *Registry) known(shard uint16) Record {
	r.reconsiderIfNew()
	return r.record(shard).raisedTo(r.hearsay.believed[shard])
}

// reconsiderIfNew judges the reports again under a new roster, since a key may have left it.
func (r *Registry) reconsiderIfNew() {
	version := r.env.Roster().Version
	if version == r.hearsay.rosterVersion {
		return
	}
	r.hearsay.rosterVersion = version
	clear(r.hearsay.believed)
	for shard := range r.hearsay.reports {
		r.believeReports(shard)
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(r.hearsay.relied)), r.lacks) {
		clear(r.hearsay.relied)
		r.hearsay.onLapse()
	}
}

func (r *Registry) believeReports(shard uint16) {
	ours := r.record(shard)
	for _, report := range r.hearsay.reports[shard] {
		if ours.raisedTo(report) != ours {
			r.believe(shard, report)
		}
	}
}
