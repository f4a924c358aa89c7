package load

import (
	"encoding/binary"
	"time"

	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/sim/load/work"
)

const (
	streams = 4000 / work.Scale
	// forgedMark, as the first byte of a payload, makes the scaled build reject the spend's signature.
	forgedMark = 0xff
)

// traffic is what clients offer, in real requests a second. It is open-loop, and may be changed at any time.
type traffic struct {
	spends, oldStates, forgeries, crafted float64
	unspent                               float64 // lookups of states that nobody has spent
	heavy, trawls                         float64 // the attackers' true spends, and their lookups of old states
}

func (r *run) startTraffic() {
	for i := range streams {
		r.clients = append(r.clients, r.newClient(i))
	}
	r.attackers = []*client{r.newClient(0), r.newClient(1), r.newClient(2)}
	attacker := func() *client { return r.attackers[r.dice.IntN(len(r.attackers))] }
	r.arrivals(&r.offered.spends, func() { r.send(r.anyClient(), newSpend, r.fresh()) })
	r.arrivals(&r.offered.oldStates, func() {
		if len(r.certified) > 0 && r.Chance(0.25) {
			r.send(r.anyClient(), replay, r.certified[r.dice.IntN(len(r.certified))].order)
			return
		}
		r.send(r.anyClient(), oldLookup, dispatch.Order{Lookup: true, ID: r.genesis.Leaf(r.dice.Uint64N(r.genesis.Leaves)).ID})
	})
	r.arrivals(&r.offered.forgeries, func() {
		o := r.fresh()
		o.Spend.Payload[0] = forgedMark
		r.send(attacker(), forgery, o)
	})
	r.arrivals(&r.offered.crafted, func() {
		o := r.fresh()
		for o.ID[0] != 0 {
			o = r.fresh()
		}
		r.send(attacker(), crafted, o)
	})
	r.arrivals(&r.offered.unspent, func() { r.send(r.anyClient(), newLookup, dispatch.Order{Lookup: true, ID: r.fresh().ID}) })
	r.arrivals(&r.offered.heavy, func() { r.send(attacker(), heavySpend, r.fresh()) })
	r.arrivals(&r.offered.trawls, func() {
		r.send(attacker(), oldLookup, dispatch.Order{Lookup: true, ID: r.genesis.Leaf(r.dice.Uint64N(r.genesis.Leaves)).ID})
	})
}

// arrivals calls f at a rate. Each call stands for many requests, so the gaps vary less than a Poisson process's.
func (r *run) arrivals(rate *float64, f func()) {
	const idle = 10 * time.Millisecond
	if *rate == 0 {
		r.After(idle, func() { r.arrivals(rate, f) })
		return
	}
	f()
	gap := (0.5 + r.dice.Float64()) * work.Scale / *rate
	r.After(time.Duration(gap*float64(time.Second)), func() { r.arrivals(rate, f) })
}

func (r *run) anyClient() *client { return r.clients[r.dice.IntN(len(r.clients))] }

func (r *run) fresh() dispatch.Order {
	spend := proof.SignedSpend{Owner: r.Network.Committee[0].Owner()}
	binary.BigEndian.PutUint64(spend.Source[:], r.dice.Uint64())
	return dispatch.Order{Spend: spend, ID: spend.StateID()}
}
