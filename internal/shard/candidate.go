package shard

import (
	"time"

	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// candidateHost is the replica as its sequencer.Candidate sees it.
type candidateHost struct{ r *Replica }

func (h candidateHost) Latest() chain.Round                      { return h.r.rounds.Latest() }
func (h candidateHost) Handovers() []proof.Handover              { return h.r.rounds.Handovers() }
func (h candidateHost) Round(number uint64) (chain.Round, error) { return h.r.rounds.Get(number) }
func (h candidateHost) OutOfRoom() bool                          { return h.r.rounds.OutOfRoom() }
func (h candidateHost) Learn(round chain.Round)                  { h.r.rounds.Learn(round) }

func (h candidateHost) HeardOf() uint64 { return max(h.r.rounds.HeardOf(), h.r.shown) }

func (h candidateHost) Fit() bool {
	r, known := h.r, h.r.rounds
	hung := known.StoringFor() > rounds.MaxLagTime(r.env.Network) // it then hears of no round either
	informed := known.Polled() && !known.HeldUp() && !hung && !known.Latest().Thin()
	return informed && !r.leaving && !r.closed()
}

func (h candidateHost) Outdated() bool { return h.r.cfg.Outdated != nil && h.r.cfg.Outdated() != "" }

// Delay counts a late timer three times, since a round waits for the sequencer's loop at each of its three votes.
func (h candidateHost) Delay() (delay, doubt time.Duration) {
	reach, doubt := h.r.gauges.Reach(h.r.env.Elapsed())
	return max(reach, 3*h.r.log.Lateness()), doubt
}

func (h candidateHost) UsualDelay() (delay, doubt time.Duration) { return h.r.gauges.UsualReach() }

func (h candidateHost) Logged() (records [][]byte, leads bool) {
	for _, e := range h.r.ledger.Tail() {
		if e.Record != nil {
			records = append(records, e.Record)
		}
	}
	return records, h.r.shard == 0 && h.r.term != nil
}
