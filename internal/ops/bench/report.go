package bench

import (
	"fmt"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/sys/exactjson"
	"keelstone.example/keelstone/proof"
)

// Version 1 had no shards, phones or unruly kinds.
const reportVersion = 2

// Tallies holds a Tally for each kind of request.
type Tallies [kinds]Tally

// UnmarshalJSON reads exactly one for each kind, or for each that version 1 had.
func (t *Tallies) UnmarshalJSON(data []byte) error {
	if exactjson.List(data, t[:firstUnruly], "kinds of request") == nil {
		return nil
	}
	return exactjson.List(data, t[:], "kinds of request")
}

// Counts are how requests ended. The others but Withheld add up to Offered.
type Counts struct {
	Offered   uint64 `json:"offered"`
	Certified uint64 `json:"certified"`
	Conflicts uint64 `json:"conflicts"`
	Expired   uint64 `json:"expired"`
	Refused   uint64 `json:"refused"`
	Unknown   uint64 `json:"unknown"`
	Wrong     uint64 `json:"wrong"`
	Spent     uint64 `json:"spent,omitzero"`
	Unspent   uint64 `json:"unspent,omitzero"`
	// Withheld are those of Refused that bench's client held back from busy gateways. No server can count them.
	Withheld uint64 `json:"withheld"`
}

func (c *Counts) fields() [10]*uint64 {
	return [...]*uint64{&c.Offered, &c.Certified, &c.Conflicts, &c.Expired, &c.Refused, &c.Withheld, &c.Unknown, &c.Wrong, &c.Spent, &c.Unspent}
}

// add may read other during a run.
func (c *Counts) add(other *Counts) {
	from := other.fields()
	for i, field := range c.fields() {
		*field += atomic.LoadUint64(from[i])
	}
}

// Tally is some requests' outcomes, and the waits of those that got their answer.
type Tally struct {
	Counts
	Wait Histogram `json:"wait"`
}

func (t *Tally) add(other *Tally) {
	t.Counts.add(&other.Counts)
	t.Wait.add(&other.Wait)
}

// Second is one second of a run.
type Second struct {
	Fresh  Tally   `json:"fresh"`            // the fresh spends that were due in it
	Shards []Tally `json:"shards,omitempty"` // the same spends, for each of the report's Shards
	Phones Tally   `json:"phones"`           // those of them that came from phones
	// Carriers divides the phones' spends by how they travelled. Those that bench never sent are in none.
	Carriers [carriers]Tally `json:"carriers"`
	Proofs   uint64          `json:"proofs"`          // the certified answers that arrived in it, to fresh spends and rivals
	Detail   *Detail         `json:"detail,omitzero"` // nil in a very long run
	// RetryProofs counts the refused spends that an unruly client's retry got certified in it, each once.
	RetryProofs uint64 `json:"retry_proofs,omitzero"`
}

// Report is the raw result of one run, or of several merged. While a run lasts,
// its counters are used atomically.
type Report struct {
	Version     int           `json:"bench_report"`
	Network     proof.Hash    `json:"network"`
	Runs        []proof.Hash  `json:"runs"` // random names, so that none is merged twice
	Seed        uint64        `json:"seed"`
	Start       time.Time     `json:"start"`
	Duration    time.Duration `json:"duration_ns"`
	Interrupted bool          `json:"interrupted"`
	Connections int           `json:"connections"`
	CPU         time.Duration `json:"cpu_ns"`

	Shards      []Shard                        `json:"shards,omitempty"`
	Seconds     []Second                       `json:"seconds"`
	Kinds       Tallies                        `json:"kinds"`   // of all but fresh spends
	Replays     Tally                          `json:"replays"` // not among the retries in Kinds
	Phones      PhoneTallies                   `json:"phones"`
	Refusals    [client.Unreachable + 1]uint64 `json:"refusals"`
	RefusalWait Histogram                      `json:"refusal_wait"`
	SendLag     Histogram                      `json:"send_lag"`
	FirstProof  int64                          `json:"first_proof_ns"` // 0 if there was none
	LastProof   int64                          `json:"last_proof_ns"`

	Unverified uint64   `json:"unverified"` // answers that the client threw away and asked for again
	Unsent     uint64   `json:"unsent"`     // requests that bench had no room for
	Unground   uint64   `json:"unground"`   // "full" spends that found no full bucket in time
	Examples   []string `json:"examples"`   // of wrong answers
}

func newReport(c Config) *Report {
	r := &Report{
		Version: reportVersion, Network: c.Network.ID, Runs: []proof.Hash{randomHash()}, Seed: c.Seed,
		Duration: c.Duration, Connections: c.Connections, Seconds: make([]Second, wholeSeconds(c.Duration)),
	}
	if len(r.Seconds) <= maxDetailSeconds {
		for i := range r.Seconds {
			r.Seconds[i].Detail = new(Detail)
		}
	}
	return r
}

func wholeSeconds(d time.Duration) int { return int((d + time.Second - 1) / time.Second) }

// update changes each tally that counts a request.
func (r *Report) update(e *expectation, change func(*Tally)) {
	if e.phone && e.kind.isLookup() {
		change(&r.Phones.Lookups)
	}
	second := &r.Seconds[min(int(e.at/time.Second), len(r.Seconds)-1)] // unruly clients may outlast the run
	if e.kind != fresh {
		whole := &r.Kinds[e.kind]
		if e.replay {
			whole = &r.Replays
		}
		change(whole)
		if second.Detail != nil {
			second.Detail.update(e, change)
		}
		return
	}
	change(&second.Fresh)
	if e.phone {
		change(&second.Phones)
	}
	if e.carried != nil {
		change(e.carried)
	}
	if place := r.shardOf(e.subtree); place >= 0 {
		change(&second.Shards[place])
	}
}

func (t *Tally) countOffered()  { atomic.AddUint64(&t.Offered, 1) }
func (t *Tally) countUnknown()  { atomic.AddUint64(&t.Unknown, 1) }
func (t *Tally) countWithheld() { atomic.AddUint64(&t.Withheld, 1) }
func (t *Tally) countWrong()    { atomic.AddUint64(&t.Wrong, 1) }

// record counts a final result that is not wrong.
func (r *Report) record(e *expectation, result *client.Result, now time.Duration) {
	outcome := result.Outcome
	if result.Unproven { // the network answered at the deadline, which an operator must tell from a timeout
		outcome = client.Expired
	}
	r.update(e, func(t *Tally) { t.record(e.kind, outcome, now-e.at) })
	r.recordRetry(e, outcome, now)
	if outcome == client.Refused && result.HeldBack {
		r.update(e, (*Tally).countWithheld)
		return // it has no gateway's reason, and its wait of nothing would hide how long a refusal takes
	}
	if e.kind != fresh && e.kind != rival {
		return
	}
	if result.Outcome == client.Certified {
		r.recordProof(now)
	}
	if result.Outcome == client.Refused {
		r.recordRefusal(result.Refusal, e.at, now-e.at)
	}
}

func (t *Tally) record(k kind, outcome client.Outcome, wait time.Duration) {
	counter, answered := &t.Unknown, true
	switch outcome {
	case client.Certified:
		counter = &t.Certified
	case client.Conflict:
		counter = &t.Conflicts
	case client.Spent:
		counter = &t.Spent
	case client.Unspent:
		counter = &t.Unspent
	case client.Expired:
		counter, answered = &t.Expired, false
	case client.Refused:
		counter, answered = &t.Refused, k == forged
	default:
		answered = false
	}
	atomic.AddUint64(counter, 1)
	if answered {
		t.Wait.record(wait)
	}
}

func (r *Report) recordRetry(e *expectation, outcome client.Outcome, now time.Duration) {
	switch second := int(now / time.Second); {
	case e.contest == nil || second >= len(r.Seconds):
	case e.kind == fresh && outcome == client.Refused:
		e.contest.refused.Store(true)
	case e.kind == resent && outcome == client.Certified && e.contest.refused.Swap(false):
		atomic.AddUint64(&r.Seconds[second].RetryProofs, 1)
	}
}

func (r *Report) recordProof(now time.Duration) {
	if second := int(now / time.Second); second < len(r.Seconds) {
		atomic.AddUint64(&r.Seconds[second].Proofs, 1)
	}
	// To the millisecond, so that most answers only read these.
	if at := int64(now); at > atomic.LoadInt64(&r.LastProof)+int64(time.Millisecond) {
		atomic.CompareAndSwapInt64(&r.FirstProof, 0, at)
		atomic.StoreInt64(&r.LastProof, at)
	}
}

func (r *Report) recordRefusal(why client.Refusal, due, wait time.Duration) {
	if int(why) >= len(r.Refusals) {
		why = 0
	}
	atomic.AddUint64(&r.Refusals[why], 1)
	r.RefusalWait.record(wait)
	if d := r.Seconds[due/time.Second].Detail; d != nil {
		d.RefusalWait.record(wait)
	}
}

// progress describes a run that is still going.
func (r *Report) progress(inFlight int64) string {
	var c Counts
	for i := range r.Seconds {
		c.add(&r.Seconds[i].Fresh.Counts)
	}
	c.add(&r.Kinds[rival].Counts)
	return fmt.Sprintf("%d offered, %d certified, %d refused, %d expired, %d unknown, %d wrong; %d requests waiting",
		c.Offered, c.Certified, c.Refused, c.Expired, c.Unknown, c.Wrong, inFlight)
}
