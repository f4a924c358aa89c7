package kept

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Request]()
	wire.Register[Page]()
}

// PageSpends bounds the spends in a Page. Tests make it small.
var PageSpends = 12_000

// Request asks for the spends of the slice that took a shard's range from some
// roots to others in a round. Only the operator sends it.
type Request struct {
	Shard         uint16
	Round         uint64
	Before, After proof.Hash // as in an attest.Fact
	Skip          uint64     // spends that earlier pages have brought
}

// Page answers a Request. Its spends are in no useful order.
type Page struct {
	Request Request
	Total   uint64 // spends in the slice; zero if it is not kept here
	Spends  spendbatch.Batch
}

func (k *Slices) serve(to roster.Node, m *Request) {
	if k.serving {
		return
	}
	parts, total := k.find(m)
	page := &Page{Request: *m, Total: total}
	k.serving = true
	k.env.Go(func() { page.Spends = gather(parts, m.Skip) }, func() {
		k.serving = false
		k.env.Send(to.Name, page)
	})
}

// find returns the parts up to the step that a request names, and their number of spends.
func (k *Slices) find(m *Request) (parts []part, total uint64) {
	for _, sh := range k.shards {
		for _, s := range sh.slices {
			for _, step := range s.steps {
				f := step.fact
				if f.Shard == m.Shard && f.Round == m.Round && f.Before == m.Before && f.After == m.After {
					return s.parts[:step.parts], f.Added
				}
			}
		}
	}
	return nil, 0
}

// gather is a job. It copies out one page of the spends that parts refer to.
func gather(parts []part, skip uint64) (page spendbatch.Batch) {
	bySlot := map[*Entry][]spendbatch.Spend{} // spends differ in length, so finding one takes a pass
	count := 0
	for _, p := range parts {
		refs := wire.SlicePart{Refs: p.refs}
		total := uint64(len(p.refs) / wire.RefSize)
		for i := skip; i < total; i++ {
			offset, slot := refs.Ref(int(i))
			e := p.entries[offset]
			if e == nil || count == PageSpends { // an entry is nil if it came before the archive did
				return page
			}
			if bySlot[e] == nil {
				for _, spend := range e.spends.All() {
					bySlot[e] = append(bySlot[e], spend)
				}
			}
			page = append(page, bySlot[e][slot]...)
			count++
		}
		skip -= min(skip, total)
	}
	return page
}
