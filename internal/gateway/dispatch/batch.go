package dispatch

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// Batch is a wire.Answers with its checkpoint verified.
type Batch struct {
	shard    uint16
	logEnd   uint64
	data     []byte
	evidence *netview.Round
}

// Check verifies the checkpoint of some answers, and keeps their bytes. If it does
// not verify, their proofs count as lost, and are asked for again.
func (v *View) Check(from roster.Node, m *wire.Answers) Batch {
	b := Batch{shard: from.Shard, logEnd: m.LogEnd, data: m.Data}
	if m.Checkpoint != nil {
		b.evidence = v.Verify(from, *m.Checkpoint)
	}
	return b
}

// Addressees reports, by their numbers, which dispatchers have an answer in b.
func (b Batch) Addressees() (named [MaxDispatchers]bool) {
	for a, rest, err := wire.NextAnswer(b.data); err == nil; a, rest, err = wire.NextAnswer(rest) {
		named[tableOf(a.Tag)] = true
	}
	return named
}

// Proves reports whether a batch may hold proofs. One that does not has acceptances and refusals, which are far less work.
func (b Batch) Proves() bool { return b.evidence != nil }
