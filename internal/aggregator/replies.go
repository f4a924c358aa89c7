package aggregator

import (
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// origin says who asked: a gateway, and its tag for the request.
type origin struct {
	tag     uint64
	gateway uint16
}

func originOf(from roster.Node, tag uint64) origin { return origin{tag, uint16(from.Index)} }

// replies collects answers, to send one message to each gateway. All its
// proofs are from one round.
type replies struct {
	checkpoint *proof.Checkpoint
	data       [][]byte // by gateway
	expect     int      // bytes in all
	counts     [wire.Unknown + 1]int
	scratch    []byte
}

func (p *replies) reserve(bytes int) { p.expect = bytes }

func (p *replies) add(to origin, kind wire.Kind, body []byte) {
	for int(to.gateway) >= len(p.data) {
		p.data = append(p.data, nil)
	}
	if p.data[to.gateway] == nil {
		p.data[to.gateway] = make([]byte, 0, p.expect/len(p.data))
	}
	p.data[to.gateway] = wire.AppendAnswer(p.data[to.gateway], to.tag, kind, body)
	p.counts[kind]++
}

func (p *replies) refuse(to origin, why wire.Reason) { p.add(to, wire.Refused, []byte{byte(why)}) }

func (p *replies) addAll(spends []spend, kind wire.Kind, body []byte) {
	for i := range spends {
		p.add(spends[i].origin, kind, body)
	}
}

// send may be called from a job.
func (p *replies) send(l loop.Loop) {
	for gateway, data := range p.data {
		if len(data) > 0 {
			l.Send(roster.GatewayName(gateway), &wire.Answers{Checkpoint: p.checkpoint, Bulk: wire.Bulk{Data: data}})
		}
	}
	for kind, n := range p.counts {
		if n > 0 {
			answers[kind].Add(float64(n))
		}
	}
}

func answerAll(l loop.Loop, from roster.Node, tags []uint64, kind wire.Kind, body []byte) {
	var out replies
	for _, tag := range tags {
		out.add(originOf(from, tag), kind, body)
	}
	out.send(l)
}

func refuseAll(l loop.Loop, from roster.Node, tags []uint64, why wire.Reason) {
	answerAll(l, from, tags, wire.Refused, []byte{byte(why)})
}
