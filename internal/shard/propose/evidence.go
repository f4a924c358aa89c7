package propose

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// With these, the seats can settle an entry's spends though both this shard and their gateway are lost.

// keepers is how many seats get each absence proof: one more than may lie or fail.
const keepers = proof.CommitteeSize - proof.Quorum + 1

// AbsenceSender returns what sends the seats an entry's absence proofs, from a job. The seats that answer take turns.
func (p *Proposer) AbsenceSender(e *ledger.Entry) func(data []byte) {
	var to []string
	names, prompt := p.cfg.Routes.BySeat(), p.cfg.Routes.Prompt()
	for turn := range uint64(len(names)) {
		seat := (e.At.Index*keepers + turn) % proof.CommitteeSize
		if len(to) < keepers && names[seat] != "" && prompt&(1<<seat) != 0 {
			to = append(to, names[seat])
		}
	}
	m := &wire.Absences{Index: e.At.Index, Deadline: e.Deadline, Bulk: p.untilCertified(e.At.Index, nil)}
	return func(data []byte) {
		m.Data = data
		for _, name := range to {
			p.env.Send(name, m)
		}
	}
}

// SendReceipts tells every seat that some spends of an entry are accepted.
func (p *Proposer) SendReceipts(e *ledger.Entry, digests []byte) {
	m := &wire.Receipts{Position: e.At, Deadline: e.Deadline, Bulk: p.untilCertified(e.At.Index, digests)}
	for _, to := range p.cfg.Routes.all() {
		p.env.Send(to, m)
	}
}
