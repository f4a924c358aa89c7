package dispatch

// Proves reports whether a batch may hold proofs. One that does not has acceptances and refusals, which are far less work.
func (b Batch) Proves() bool { return b.evidence != nil }
