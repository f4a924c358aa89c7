package dispatch

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// route is the way to one shard.
type route struct {
	shard           uint16
	spends, lookups pipe
	leaderSeen      Instant // when it last had a leader

	// The longest that a spend has waited for a proof from the newest round to give any.
	proofRound  uint64
	longestWait time.Duration
}

// reroute follows the newest cut and the replicas' statuses. If anything has
// moved, every request gets attention at once.
func (d *Dispatcher) reroute() {
	d.tip = d.view.Chain.Tip()
	moved := false
	for _, shard := range d.tip.Cut {
		rt := d.routeTo(shard.Shard)
		for i := int(shard.First); i <= int(shard.Last); i++ {
			moved = moved || d.owners[i] != rt
			d.owners[i] = rt
		}
		moved = d.aim(&rt.spends, d.view.Nodes.leader(rt.shard).target()) || moved
		moved = d.aim(&rt.lookups, d.view.Nodes.reader(rt.shard)) || moved
		if rt.spends.open() {
			rt.leaderSeen = d.now
		}
	}
	if moved {
		for slot, due := range d.table.due {
			if due != never {
				d.table.due[slot] = d.now
			}
		}
		d.sweepDue = d.now
	}
}

func (d *Dispatcher) routeTo(shard uint16) *route {
	for _, rt := range d.routes {
		if rt.shard == shard {
			return rt
		}
	}
	rt := &route{shard: shard, leaderSeen: d.now, spends: pipe{window: spendWindow}, lookups: pipe{window: lookupWindow}}
	d.routes = append(d.routes, rt)
	return rt
}

// aim points a pipe, which is empty, at a replica. It reports whether requests are waiting for that.
func (d *Dispatcher) aim(p *pipe, to target) (moved bool) {
	wasOpen := p.open()
	p.to = to
	// A replica that was only slow to report keeps its path, and is sent nothing twice.
	if !p.open() || to == p.last {
		return p.open() && !wasOpen
	}
	d.paths++
	p.last, p.path, p.heard, p.waiting, p.cloggedAt = to, d.paths, p.sent, nil, 0
	return true
}

// send starts a new try.
func (d *Dispatcher) send(r *request, rt *route) {
	p, body := &rt.spends, r.Spend.Append(make([]byte, 0, proof.MaxSpendSize))
	if r.Lookup {
		p, body = &rt.lookups, r.ID[:]
	}
	if r.try != probeTry {
		d.meter.Resent()
	}
	r.nextTry()
	r.path, r.sentAt = p.path, d.now
	d.push(rt, p, r, r.try, body)
}

func (d *Dispatcher) push(rt *route, p *pipe, r *request, try uint8, body []byte) {
	if p.push(r, try, body, d.now); len(p.tags) == wire.MaxEntrySpends {
		d.flushRoute(rt)
	}
}

func (d *Dispatcher) flush() {
	for _, rt := range d.routes {
		d.release(&rt.spends)
		d.release(&rt.lookups)
	}
	for _, rt := range d.routes {
		d.flushRoute(rt)
	}
}

func (d *Dispatcher) flushRoute(rt *route) {
	if len(rt.spends.tags) > 0 {
		tags, bulk := rt.spends.take()
		d.host.Send(rt.spends.to.name, &wire.Submit{Tags: tags, Bulk: bulk})
	}
	if len(rt.lookups.tags) > 0 {
		// Asking for the newest round makes a lookup reflect every proof that was given before it.
		tags, bulk := rt.lookups.take()
		d.host.Send(rt.lookups.to.name, &wire.Lookup{Tags: tags, Bulk: bulk, MinRound: d.view.Chain.Tip().Newest.Round()})
	}
}
