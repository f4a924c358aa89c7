package tenure

// InMajority reports whether at least three other seats grant to this certifier, which is all
// that it can get while three are down. That lets it sign nothing. But five seats refuse an instance
// that has been replaced, so only two liars could keep that one in a majority.
func (t *Tenure) InMajority() bool {
	now := t.now()
	return t.admitted && t.count(func(g Grant) bool { return g.Sent.Within(Lease, now) }) >= grantsNeeded-1
}
