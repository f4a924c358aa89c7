package dispatch

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// send starts a new try.
func (d *Dispatcher) send(r *request, rt *route, p *pipe) {
	if r.tried() && r.minIndex == 0 { // a replica that is a moment behind the seats has lost nothing
		d.meter.Resent()
	}
	r.nextTry()
	if r.Lookup {
		if !r.enrolled && !d.view.Mirror {
			d.enrol(r)
		}
		d.ask(r, rt, p, r.try)
		return
	}
	r.toLeader, p.to = sent{open: true, path: p.path, at: d.now}, rt.leader.name
	p.gatherer.prompt = p.gatherer.prompt || r.Prompt
	if d.forgers.has(r.Asker, d.now) {
		p.markNext()
	}
	d.push(rt, p, r, r.try, r.Spend.Append(make([]byte, 0, proof.MaxSpendSize)))
}

func (d *Dispatcher) push(rt *route, p *pipe, r *request, try uint8, body []byte) {
	p.push(r, try, body, d.now)
	if len(p.tags) == p.maxBatch {
		d.flushPipe(rt, p)
	}
}

func (rt *route) pipes() [4]*pipe { return [...]*pipe{&rt.probes, &rt.owed, &rt.spends, &rt.lookups} }

// flush ends each call. It sends all that need not wait, and notes when more will be due.
func (d *Dispatcher) flush() {
	d.nextBeat, d.flushDue = never, never
	for _, rt := range d.routes {
		d.keepBeat(rt)
		for _, p := range rt.pipes() {
			d.release(p)
		}
	}
	d.flushPoll()
	for _, rt := range d.routes {
		for _, p := range rt.pipes() {
			d.flushPipe(rt, p)
		}
		d.flushInquiry(rt)
		d.flushTrace(rt)
		d.flushCarries(rt)
	}
}

func (d *Dispatcher) flushPipe(rt *route, p *pipe) {
	if len(p.tags) == 0 {
		return
	}
	tags, bulk := p.take()
	if p == &rt.spends {
		d.host.Send(p.to, &wire.Submit{Tags: tags, Withheld: rt.share.withheld, Full: d.view.Full.Load(), Suspects: p.suspects, Prompt: p.gatherer.prompt, Bulk: bulk})
		rt.share.withheld, p.suspects, p.gatherer.prompt = 0, nil, false
		return
	}
	if p == &rt.probes {
		d.host.Send(p.to, &wire.Lookup{Tags: tags, Bulk: bulk, MinRound: p.minRound, Owed: true, Outcomes: true, Stranded: d.leaderless(rt)})
		return
	}
	// Asking for the newest round makes a lookup reflect every proof that was given before it.
	// A replica that cannot get there still proves its spent states. No confirmation would pass its unspent ones.
	round := d.view.Chain.Tip().Newest.Round()
	stranded := d.leaderless(rt) || d.view.Chain.Paused()
	if d.leaderless(rt) && rt.isStranded(round) && !d.view.Mirror {
		round = p.reader.Round
	}
	d.host.Send(p.to, &wire.Lookup{Tags: tags, Bulk: bulk, MinRound: round, MinIndex: p.minIndex, Owed: p == &rt.owed, Stranded: stranded})
}
