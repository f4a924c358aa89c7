package model

// thrift cuts a search for safety short wherever a seat has signed something that can no longer get a quorum.
//
// That loses nothing. Such a signature enables no step, and only raises its signer's promise, lock
// and generation, which forbid steps and never allow any. So whatever goes wrong after it also goes
// wrong in the same execution without it. A search for progress must not use this.
type thrift struct {
	// could is all that a process with this disk may ever sign from now on, or more.
	could func(p int, disk process) statements
	// weakest has one statement of each signature. A status implies those for higher locks, which are no waste.
	weakest statements
	memo    [seats + maxNewcomers][1 << 12]*statements
}

// thrifty returns a visit that passes over the states with a wasted signature, if the world has a thrift.
func (w *world) thrifty(visit func(state, step)) func(state, step) {
	t := w.thrift
	if t == nil {
		return visit
	}
	return func(s state, by step) {
		var begun statements
		for _, signed := range s.signed {
			begun |= signed
		}
		possible := s.signed
		for p, disk := range s.procs[:seats+len(w.newcomers)] {
			if disk.life != stopped && w.seatOf(p) < w.honest() {
				possible[w.seatOf(p)] |= t.remembered(p, disk)
			}
		}
		if begun&t.weakest&^w.withQuorum(&possible) == 0 {
			visit(s, by)
		}
	}
}

func (t *thrift) remembered(p int, disk process) statements {
	known := &t.memo[p][int(disk.tie)<<8|int(disk.prepared<<6|disk.era<<4|disk.promise<<2|disk.lock)]
	if *known == nil {
		*known = new(t.could(p, disk))
	}
	return **known
}
