package gateway_test

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// markedLog stands between a gateway and a network whose log is empty, and says what the test likes of it.
type markedLog struct {
	marks   [roster.Seats]uint64
	lastDue uint64
	silent  int      // how many of the last seats are
	read    uint64   // by the replicas
	asked   []uint64 // the MinIndex of each lookup
}

func (l *markedLog) lose(from, _ string, message any) bool {
	switch m := message.(type) {
	case *wire.PollAnswer:
		if seat, _ := roster.ParseName(from); len(m.Extents) > 0 {
			m.Extents[0] = wire.Extent{Index: l.marks[seat.Index], LastDue: l.lastDue}
			return seat.Index >= roster.Seats-l.silent
		}
	case *wire.Lookup:
		l.asked = append(l.asked, m.MinIndex)
	case *wire.Answers:
		m.LogEnd = l.read
		if a, _, _ := wire.NextAnswer(m.Data); l.asked[len(l.asked)-1] > l.read {
			m.Data = wire.AppendAnswer(nil, a.Tag, wire.Refused, []byte{byte(wire.Unsure)})
		}
	}
	return false
}

func TestUnspentWaitsUntilAReplicaHasReadWhatFiveSeatsAllowFor(t *testing.T) {
	for name, log := range map[string]*markedLog{
		"two deny the mark, and two missed it": {marks: [...]uint64{0, 0, 0, 0, 7, 7, 7}},
		"and two of the others are silent":     {marks: [...]uint64{0, 0, 0, 0, 7, 7, 7}, silent: 2},
		"two invent marks":                     {marks: [...]uint64{99, 99, 0, 0, 7, 7, 7}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
				n.Do(func() { n.Lose, log.lastDue, log.read = log.lose, 100, 6 })
				term.send(lookupWith(1, proof.Hash{1}, proof.NewNonce()))
				term.after(time.Second, nil)
				n.Do(func() { log.read = 7 })
				term.after(moment, outcomes{1: proved})
			})
		})
	}
}

func TestMarksThatAreInventedOrDecidedDelayNoLookup(t *testing.T) {
	for name, log := range map[string]*markedLog{
		"invented": {marks: [...]uint64{8, math.MaxUint64, 7, 7, 7, 7, 7}, lastDue: 100, read: 7},
		"decided":  {marks: [...]uint64{7, 7, 7, 7, 7, 7, 7}, lastDue: 1},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				n.Do(func() { n.Lose = log.lose })
				term.send(lookupWith(1, proof.Hash{1}, proof.NewNonce()))
				term.after(5*time.Millisecond, outcomes{1: proved})
				if len(log.asked) != 1 {
					t.Errorf("replicas were asked %d times", len(log.asked))
				}
			})
		})
	}
}

func TestNoUnspentWhileThreeSeatsCannotNameTheirMarks(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		log := &markedLog{marks: [roster.Seats]uint64{math.MaxUint64, math.MaxUint64, math.MaxUint64}, lastDue: math.MaxUint64, read: math.MaxUint64}
		n.Do(func() { n.Lose = log.lose })
		term.send(lookupWith(1, proof.Hash{1}, proof.NewNonce()))
		term.after(3*time.Second, nil)
		term.send(lookupWith(2, proof.Hash{2}, proof.NewNonce()))
		term.after(1500*time.Millisecond, outcomes{1: refused})
		n.Do(func() { log.marks[0] = 0 })
		term.after(2*moment, outcomes{2: proved})
		if len(log.asked) != 2 {
			t.Errorf("replicas were asked %d times", len(log.asked))
		}
	})
}

func TestAReplicaThatLacksTheLogSaysUnspentOnceItsLastDeadlineHasPassed(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		log := &markedLog{marks: [...]uint64{7, 7, 7, 7, 7, 7, 7}, lastDue: 3, read: 6}
		n.Do(func() { n.Lose = log.lose })
		n.Certify()
		term.send(lookupWith(1, proof.Hash{1}, proof.NewNonce()))
		term.after(6*time.Second, outcomes{1: refused})
		n.Certify()
		term.send(lookupWith(2, proof.Hash{1}, proof.NewNonce()))
		term.after(soon, outcomes{2: proved})
	})
}
