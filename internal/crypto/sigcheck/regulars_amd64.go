//go:build !purego

package sigcheck

import (
	"maps"
	"sync"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
	"keelstone.example/keelstone/proof"
)

const (
	// A key earns a table by this many valid signatures in one period. Checked alone, they took twice what the table does.
	regularAfter = 20
	// regularsPeriod counts valid signatures. A key that has none in a whole period loses its table.
	regularsPeriod = 1 << 16
	// maxTables take 9 MiB. It also bounds how many can be built in a period, to about 0.5 µs a signature.
	maxTables  = 64
	maxSigners = 1024
	// A larger batch shares its doublings among so many that tables would slow it.
	maxTabled = 32
)

// regulars has a table for each key that signs often, as nodes' and wallet makers' do.
// Whether a key has one changes only the time that a check takes.
type regulars struct {
	mu             sync.Mutex
	signers        map[proof.PublicKey]signer
	tables, period int
}

type signer struct {
	signatures int // in this period
	earned     bool
	table      *edwards.Table // nil until it is earned and built
}

var regularSigners = regulars{signers: map[proof.PublicKey]signer{}}

// check judges the signatures whose keys have tables, and leaves the rest to others.
func (r *regulars) check(signed []Signed, valid []bool, others func([]Signed, []bool)) {
	if len(signed) > maxTabled {
		others(signed, valid)
		return
	}
	tabled, hasTable := make([]edwards.Tabled, 0, len(signed)), make([]bool, len(signed))
	var rest []Signed
	r.mu.Lock()
	for i := range signed {
		s := &signed[i]
		if table := r.signers[s.Key].table; table != nil {
			tabled, hasTable[i] = append(tabled, edwards.Tabled{Table: table, Message: s.Message, Signature: (*[64]byte)(&s.Signature)}), true
		} else {
			rest = append(rest, *s)
		}
	}
	r.mu.Unlock()

	edwards.CheckTabled(tabled)
	verdicts := make([]bool, len(rest))
	if len(rest) > 0 {
		others(rest, verdicts)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range signed {
		if hasTable[i] {
			valid[i], tabled = tabled[0].Valid, tabled[1:]
		} else {
			valid[i], verdicts = verdicts[0], verdicts[1:]
		}
		if valid[i] {
			r.count(signed[i].Key)
		}
	}
}

// count notes a valid signature. The caller holds mu.
func (r *regulars) count(key proof.PublicKey) {
	if s, known := r.signers[key]; known || len(r.signers) < maxSigners {
		s.signatures++
		if !s.earned && s.signatures >= regularAfter && r.tables < maxTables {
			s.earned = true
			r.tables++
			go r.build(key)
		}
		r.signers[key] = s
	}
	if r.period++; r.period == regularsPeriod {
		maps.DeleteFunc(r.signers, func(_ proof.PublicKey, s signer) bool { return !s.earned || s.signatures == 0 })
		for key, s := range r.signers {
			r.signers[key] = signer{earned: true, table: s.table}
		}
		r.tables, r.period = len(r.signers), 0
	}
}

// build runs apart from the check that earned it, which may be on a node's loop.
func (r *regulars) build(key proof.PublicKey) {
	table := edwards.NewTable((*[32]byte)(&key))
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.signers[key]; s.earned {
		s.table = table
		r.signers[key] = s
	}
}
