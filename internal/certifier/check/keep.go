package check

import "keelstone.example/keelstone/internal/certifier/check/kept"

// keep has a checked part's spends kept until the archive has them.
func (b *build) keep(p *part, entries []*entry) {
	if b.kept == nil {
		return
	}
	signed := make([]*kept.Entry, len(entries))
	for offset, e := range entries {
		if e != nil {
			signed[offset] = e.signed
		}
	}
	b.kept.AddPart(p.Refs, signed)
}
