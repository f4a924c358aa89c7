package fence

import (
	"cmp"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// hearsay is what peers say they hold, beyond this certifier's own records.
//
// A certifier that lost its disk may hear of a mark from only one honest peer,
// so one peer's word must count. But that peer may be a liar with a former key,
// and a certifier whose roster is out of date cannot tell. So one peer's word
// counts only while its signer is in the roster, and is neither stored nor
// passed on. It becomes a record when three peers vouch for it.
type hearsay struct {
	reports map[uint16][roster.Seats]Record // by shard

	// believed is the highest of each shard's reports that present keys signed,
	// as judged by the roster of that version.
	believed      map[uint16]Record
	rosterVersion uint64
}

// Merge takes in the records of the peer in a seat. It skips whatever a replica did not sign.
func (r *Registry) Merge(seat int, peer Export) {
	network, nodes := r.env.Network.ID, r.env.Roster()
	for _, theirs := range peer[:min(len(peer), roster.MaxShards)] {
		shard := theirs.Claim.Shard
		ours := r.record(shard)
		if ours.raisedTo(theirs) == ours || theirs.Mark.Term > theirs.Claim.Term {
			continue
		}
		if theirs.Claim.Verify(network, nodes) != nil || theirs.Mark.Verify(network, nodes, shard) != nil {
			continue
		}
		reports := r.hearsay.reports[shard]
		reports[seat] = theirs
		r.hearsay.reports[shard] = reports
		r.put(ours.raisedTo(Record{
			Claim: Vouched(reports, byClaim).Claim,
			Mark:  Vouched(reports, byMark).Mark,
		}))
		if r.Confirmed(shard) > ours.Claim.Term {
			r.believeReports(shard) // earlier ones may now be plausible
		}
		r.believe(shard, theirs)
	}
	r.flush()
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
}

func (r *Registry) believeReports(shard uint16) {
	ours := r.record(shard)
	for _, report := range r.hearsay.reports[shard] {
		if ours.raisedTo(report) != ours {
			r.believe(shard, report)
		}
	}
}
