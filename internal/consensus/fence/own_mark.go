package fence

// SureMark returns the seat's highest mark of a shard, and reports whether that covers every one that it has ever noted.
func (r *Registry) SureMark(shard uint16) (Mark, bool) {
	return r.known(shard).Mark, r.state == active && r.maySign() && !r.doubts(shard)
}
