package fence

// A ballot belongs to a term of shard 0, and a certifier that has promised it
// votes in no lower term. So the registry must hold that term too: its refusals
// are what moves the log on to a term whose sequencer can outbid the promise.

// Learn records a claim that came with a ballot, if its term is the highest yet.
// The caller has heard it from the claimant, and has checked it with Credible.
func (r *Registry) Learn(c Claim) {
	r.put(r.record(c.Shard).raisedTo(Record{Claim: c}))
	r.flush()
}

// Confirms reports whether a claim is the recorded one, or of an earlier term.
// One peer's word is not enough for that.
func (r *Registry) Confirms(c Claim) bool {
	held := r.record(c.Shard).Claim
	return c == held || c.Term < held.Term
}
