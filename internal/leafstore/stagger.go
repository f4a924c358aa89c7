package leafstore

import (
	"math"

	"keelstone.example/keelstone/proof"
)

// divert keeps back a share of the leaves for each partition's delta, as if the
// partitions were spread evenly over their cycle of merges, and returns the rest.
func (f *Filler) divert(leaves []proof.Leaf) (rest []proof.Leaf) {
	if !f.staggers || len(f.writer.pieces) == 0 {
		return leaves
	}
	_, phase := math.Modf(float64(41*int(f.subtree)+len(f.writer.pieces)) * math.Phi)
	grown := phase * 2 / math.Sqrt(float64(f.store.options.MemtableShare))
	for _, leaf := range leaves {
		if float64(leaf.ID[hashSize-1]) < 256*grown/(1+grown) {
			f.diverted = append(f.diverted, leaf)
		} else {
			rest = append(rest, leaf)
		}
	}
	return rest
}

func (f *Filler) writeDeltas(parts []*partition) error {
	for _, p := range parts {
		n := throughPrefix(f.diverted, p.last)
		w := runWriter{store: f.store, first: p.first, last: p.last, target: math.MaxInt}
		err := w.add(f.diverted[:n])
		var pieces []piece
		if err == nil {
			pieces, err = w.finish()
		}
		if w.close(); err != nil {
			return err
		}
		p.delta, f.diverted = pieces[0].run, f.diverted[n:]
	}
	return nil
}
