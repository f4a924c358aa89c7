package load

import (
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load/fetch"
)

// source supplies leaves that the disk lacks, of the shard's span in some round. It calls done with the wants that are left.
type source interface {
	supply(span ledger.Span, wants []*fetch.Want, done func(left []*fetch.Want, err error))
}

// sources lists the present ledger's, in the order in which they are asked. The last leaves nothing.
func (r *Loader) sources() []source {
	return []source{&fromArchive{r.env, r.cfg, r.target.Ledger}, fromPeers{r.target.Peers}}
}

// supply asks each source for what the one before has left.
func supply(sources []source, span ledger.Span, wants []*fetch.Want, done func(error)) {
	sources[0].supply(span, wants, func(left []*fetch.Want, err error) {
		if err != nil || len(sources) == 1 {
			done(err)
			return
		}
		supply(sources[1:], span, left, done)
	})
}

// fromPeers is the other replicas. It keeps asking until one can answer.
type fromPeers struct{ *fetch.Fetcher }

func (p fromPeers) supply(span ledger.Span, wants []*fetch.Want, done func([]*fetch.Want, error)) {
	p.Fetch(span, wants, func(err error) { done(nil, err) })
}
