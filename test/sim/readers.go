package sim

import (
	"errors"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// readers are the clients that ask about rounds: they fetch old ones, check
// that one descends from another, and audit the inserts between two.
type readers struct {
	auditor  *witness.Auditor
	audit    wire.AuditRequest
	complete map[string]uint64 // by replica: it has served every round up to this
}

func (d *readers) ask(g *gateway) {
	r, rng := g.run, g.run.Rand()
	if g.round == 0 || !r.Chance(0.1) {
		return
	}
	from := rng.Uint64N(g.round)
	to := from + 1 + rng.Uint64N(g.round-from)
	g.node.Env.Send(oneOf(rng, r.Roster.Aggregators()...).Name, &wire.ConsistencyRequest{From: from, To: to})
	if d.auditor == nil && d.audit.ID < 2 {
		d.auditor = witness.NewAuditor(r.Shape, r.rounds.chain[from].Header, r.rounds.chain[to].Header)
		d.audit = wire.AuditRequest{ID: d.audit.ID + 1, From: from, To: to}
	}
	if d.auditor != nil {
		d.askForPage(g)
	}
}

func (d *readers) askForPage(g *gateway) {
	m := d.audit
	m.Start = d.auditor.Cursor()
	m.ID = m.ID<<8 | uint64(m.Start[0])
	g.node.Env.Send(g.route(&errand{id: m.Start}), &m)
}

func (d *readers) receive(g *gateway, from roster.Node, message any) {
	r := g.run
	switch m := message.(type) {
	case *wire.Consistency:
		if m.Error != "" {
			return
		}
		r.saw("consistency-proofs")
		// A replica's proof may be of any epoch, however long its signers have been retired.
		if err := r.rounds.verifier.VerifyConsistency(m.Proof); err != nil && !errors.Is(err, proof.ErrNeedsRefresh) {
			r.failf("bad-proof", "%s gives a consistency proof: %v", from.Name, err)
		}
	case *wire.AuditPage:
		if d.auditor != nil && m.Error == "" && m.ID == d.audit.ID<<8|uint64(d.auditor.Cursor()[0]) {
			d.takePage(g, from, m)
		}
	case *wire.Rounds:
		for _, round := range m.Rounds {
			if round.Header.Round == d.complete[from.Name]+1 {
				d.complete[from.Name]++
			}
		}
	}
}

func (d *readers) takePage(g *gateway, from roster.Node, m *wire.AuditPage) {
	err := d.auditor.Add(m.Data)
	if err == nil && !d.auditor.Done() {
		d.askForPage(g)
		return
	}
	if err == nil {
		_, err = d.auditor.Finish()
		g.run.saw("audits")
	}
	d.auditor = nil
	if err != nil {
		g.run.failf("bad-proof", "%s gives an audit from round %d to %d: %v", from.Name, d.audit.From, d.audit.To, err)
	}
}
