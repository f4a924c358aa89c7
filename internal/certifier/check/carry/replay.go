package carry

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// bySlice groups parts by their slices, in the order of their rounds.
func bySlice(parts []Part) (grouped [][]Part) {
	places, seen := map[Slice]int{}, map[Head]int{}
	for _, p := range parts {
		if _, known := places[p.Slice]; !known {
			places[p.Slice], grouped = len(grouped), append(grouped, nil)
		}
		group := &grouped[places[p.Slice]]
		if at, again := seen[p.Head]; again {
			(*group)[at].Read = eitherCopy((*group)[at].Read, p.Read)
		} else {
			seen[p.Head], *group = len(*group), append(*group, p)
		}
	}
	for _, group := range grouped {
		slices.SortStableFunc(group, func(a, b Part) int { return cmp.Compare(a.Step, b.Step) })
	}
	slices.SortStableFunc(grouped, func(a, b []Part) int { return cmp.Compare(a[0].Slice.Round, b[0].Slice.Round) })
	return grouped
}

// eitherCopy is for a part that was checked again, as its build was dropped or the seat restarted. A power cut may have torn one copy.
func eitherCopy(first, second func() Body) func() Body {
	return func() Body {
		if body := first(); len(body.Witness)+len(body.Absences) > 0 {
			return body
		}
		return second()
	}
}

// replayer learns what the hashes of some subtrees are made from, by walking their witnesses again.
type replayer struct {
	shape  proof.Shape
	walker *insert.Walker
	known  *branch.Preimages
	wanted [proof.Subtrees]bool
	walked trace
}

func (r *replayer) replaySlice(parts []Part, asks []Ask) {
	clear(r.wanted[:])
	for _, a := range asks {
		r.wanted[a.ID[0]] = true
	}
	var earlier [proof.Subtrees][]proof.Leaf
	reach := r.reach(parts)
	for _, part := range parts {
		if !slices.Contains(reach[part.First:int(part.Last)+1], true) {
			continue
		}
		body := part.Read()
		for id, absence := range wire.Branches(body.Absences) {
			if r.wanted[id[0]] {
				r.known.AddBranch(r.shape, id, absence)
			}
		}
		if len(body.Witness) > 0 {
			r.replay(part.Head, body, &earlier, &reach)
		}
	}
}

// reach returns the subtrees that must be walked in some part of a slice. A witness can be read only from its start.
func (r *replayer) reach(parts []Part) (reach [proof.Subtrees]bool) {
	for _, part := range parts {
		for s, needed := int(part.Last), false; s >= int(part.First); s-- {
			needed = needed || r.wanted[s]
			reach[s] = reach[s] || needed
		}
	}
	return reach
}

func (r *replayer) replay(part Head, body Body, earlier *[proof.Subtrees][]proof.Leaf, reach *[proof.Subtrees]bool) {
	leaves, witness := body.Leaves, body.Witness[1:]
	for s := int(part.First); s <= int(part.Last); s++ {
		at := insert.Position{Start: proof.Hash{uint8(s)}, Depth: proof.TopDepth}
		added, known := leaves[:at.Count(leaves)], earlier[s]
		leaves = leaves[len(added):]
		if len(added) > 0 && reach[s] {
			earlier[s], _ = insert.Merge(nil, known, added)
		}
		if !slices.Contains(r.wanted[s:int(part.Last)+1], true) {
			continue
		}
		r.walker.Reset()
		r.walked.reset()
		if r.walker.Tracer = nil; r.wanted[s] {
			r.walker.Tracer = &r.walked
		}
		_, _, rest, err := r.walker.Walk(at, part.Slice.Round-1, known, added, witness)
		if err != nil {
			return
		}
		if witness = rest; r.wanted[s] {
			r.walker.Run()
			r.walked.teach(r.known, r.walker)
		}
	}
}

// trace is an insert.Tracer. It holds one walk's hashes until they are computed.
type trace struct {
	nodes   [][3]insert.Ref
	buckets []tracedBucket
	links   []tracedLink
}

type tracedBucket struct {
	hash, chain insert.Ref
	tags        []byte
}

type tracedLink struct {
	hash, previous, leafHash insert.Ref
	leaf                     proof.Leaf
}

func (t *trace) reset() { t.nodes, t.buckets, t.links = t.nodes[:0], t.buckets[:0], t.links[:0] }

func (t *trace) Node(hash, left, right insert.Ref) {
	t.nodes = append(t.nodes, [3]insert.Ref{hash, left, right})
}

func (t *trace) Bucket(hash insert.Ref, tags []byte, chain insert.Ref) {
	t.buckets = append(t.buckets, tracedBucket{hash, chain, slices.Clone(tags)})
}

func (t *trace) Link(hash, previous, leafHash insert.Ref, leaf *proof.Leaf) {
	t.links = append(t.links, tracedLink{hash, previous, leafHash, *leaf})
}

func (t *trace) teach(known *branch.Preimages, w *insert.Walker) {
	for _, n := range t.nodes {
		known.AddNode(*w.Hash(n[0]), *w.Hash(n[1]), *w.Hash(n[2]))
	}
	for _, b := range t.buckets {
		known.AddBucket(*w.Hash(b.hash), b.tags, *w.Hash(b.chain))
	}
	for i := range t.links {
		l := &t.links[i]
		known.AddLink(*w.Hash(l.hash), *w.Hash(l.previous), *w.Hash(l.leafHash), &l.leaf)
	}
}
