package bench

import (
	"cmp"
	"math"
	"strings"
	"time"

	"keelstone.example/keelstone/client"
)

// Waits are percentiles in milliseconds. One that falls on an unanswered
// request is nil, as is Max if any went unanswered.
type Waits struct {
	Longest *float64 `json:"longest_answered_ms"` // among those that were answered
	P50     *float64 `json:"p50_ms"`
	P99     *float64 `json:"p99_ms"`
	Max     *float64 `json:"max_ms"`
}

func waitsOf(h *Histogram, all uint64) Waits {
	return Waits{h.percentile(100, h.count()), h.percentile(50, all), h.percentile(99, all), h.percentile(100, all)}
}

// Figures describe one group of requests.
type Figures struct {
	Counts
	Waits
}

func figuresOf(tallies ...*Tally) Figures {
	var sum Tally
	for _, t := range tallies {
		sum.add(t)
	}
	return Figures{sum.Counts, waitsOf(&sum.Wait, sum.Offered)}
}

// Period describes the fresh spends that were due from one second of the run up to another.
type Period struct {
	From int `json:"from_s"`
	To   int `json:"to_s"`
	Figures
	DetailFigures
	Proofs uint64         `json:"proofs"`           // certified answers that arrived in the period, whenever they were due
	Shards []ShardFigures `json:"shards,omitempty"` // of a window
	Phones *PhoneSpends   `json:"phones,omitzero"`  // of a window
	// RetryProofs are those of spends that were refused, and then sent again by unruly clients.
	RetryProofs uint64 `json:"retry_proofs,omitzero"`
}

// Window is Period with each shard's figures too, and the phones'.
func (r *Report) Window(from, to int) Period {
	p := r.Period(from, to)
	p.Shards, p.Phones = r.byShard(p.From, p.To), r.phoneFigures(p.From, p.To)
	return p
}

// Period returns the figures for seconds from to to-1, cut to the run's length.
func (r *Report) Period(from, to int) Period {
	to = max(min(to, len(r.Seconds)), 0)
	p := Period{From: min(max(from, 0), to), To: to}
	var tallies []*Tally
	for i := p.From; i < p.To; i++ {
		tallies = append(tallies, &r.Seconds[i].Fresh)
		p.Proofs += r.Seconds[i].Proofs
		p.RetryProofs += r.Seconds[i].RetryProofs
	}
	p.Figures, p.DetailFigures = figuresOf(tallies...), r.detailOf(p.From, p.To)
	return p
}

// Summary is what bench prints.
type Summary struct {
	// Counts are of distinct ordinary spends: the fresh ones and their rivals.
	// Wrong alone covers every kind of request.
	Counts
	Rate  float64 `json:"rate"` // certified a second
	Waits         // of the fresh spends

	Fresh           uint64             `json:"fresh"`
	Shards          []ShardFigures     `json:"shards,omitempty"`
	Phones          *PhoneFigures      `json:"phones,omitzero"`
	Refusals        map[string]uint64  `json:"refusals"`
	RefusalWait     Waits              `json:"refusal_wait"`
	Rivals          Figures            `json:"rivals"`
	Retries         Figures            `json:"retries"`
	Lookups         Figures            `json:"lookups"`
	OldLookups      Figures            `json:"old_lookups"` // also in Lookups
	Replays         Figures            `json:"replays,omitzero"`
	AcceptedPolls   Figures            `json:"accepted_polls,omitzero"`   // also in Unruly
	AcceptedRetries Figures            `json:"accepted_retries,omitzero"` // the same
	Hostile         map[string]Figures `json:"hostile,omitempty"`
	Unruly          map[string]Figures `json:"unruly,omitempty"` // by habit
	Unground        uint64             `json:"unground,omitzero"`
	Examples        []string           `json:"wrong_examples,omitempty"`

	SendLag     Waits     `json:"send_lag"`
	Unsent      uint64    `json:"unsent"`
	Cores       float64   `json:"bench_cores"`
	Start       time.Time `json:"start"`
	Duration    float64   `json:"duration_s"`
	Interrupted bool      `json:"interrupted,omitzero"`
	Connections int       `json:"connections"`
	Seed        uint64    `json:"seed"`

	Window  *Period  `json:"window,omitzero"` // for the caller to set
	Minutes []Period `json:"minutes"`
	Seconds []Period `json:"seconds"`
}

// Summary works out the figures of a finished run.
func (r *Report) Summary() *Summary {
	k, seconds := &r.Kinds, wholeSeconds(r.Duration)
	whole := r.Window(0, len(r.Seconds))
	s := &Summary{
		Counts: whole.Counts, Waits: whole.Waits, Fresh: whole.Offered, Shards: whole.Shards,
		Refusals: map[string]uint64{}, RefusalWait: waitsOf(&r.RefusalWait, r.RefusalWait.count()),
		Rivals: figuresOf(&k[rival]), Retries: figuresOf(&k[retry]),
		Lookups: figuresOf(&k[lookupUnspent], &k[lookupRecent], &k[lookupOld]), OldLookups: figuresOf(&k[lookupOld]),
		Replays: figuresOf(&r.Replays), AcceptedPolls: whole.AcceptedPolls, AcceptedRetries: whole.AcceptedRetries,
		Hostile: map[string]Figures{}, Unruly: map[string]Figures{}, Unground: r.Unground, Examples: r.Examples,
		SendLag: waitsOf(&r.SendLag, r.SendLag.count()), Unsent: r.Unsent,
		Start: r.Start, Duration: r.Duration.Seconds(), Interrupted: r.Interrupted, Connections: r.Connections, Seed: r.Seed,
	}
	if whole.Phones != nil {
		p := &r.Phones
		s.Phones = &PhoneFigures{
			PhoneSpends: *whole.Phones, Repeats: p.Repeats, RepeatsPerRequest: p.Repeats.perRequest(), HeldBack: p.HeldBack,
			Lookups: figuresOf(&p.Lookups), Connections: p.Connections, Starved: p.Starved, Flood: p.Flood, Turns: p.Turns.figures(),
		}
	}
	s.add(&k[rival].Counts)
	s.Wrong += r.Unverified + r.Replays.Wrong
	for other := retry; other < kinds; other++ {
		s.Wrong += k[other].Wrong
		switch {
		case k[other].Offered == 0:
		case other >= firstUnruly:
			s.Unruly[habitNames[other-firstUnruly]] = figuresOf(&k[other])
		case other >= firstHostile:
			s.Hostile[other.String()] = figuresOf(&k[other])
		}
	}
	// A network that falls behind goes on answering after the run, and is not credited for that time.
	span := max(r.Duration, time.Duration(r.LastProof-r.FirstProof)).Seconds()
	s.Rate, s.Cores = hundredths(float64(s.Certified)/span), hundredths(r.CPU.Seconds()/span)
	for why, count := range r.Refusals {
		if count > 0 {
			s.Refusals[cmp.Or(strings.ReplaceAll(client.Refusal(why).String(), " ", "_"), "other")] = count
		}
	}
	for from := range seconds {
		s.Seconds = append(s.Seconds, r.Period(from, from+1))
		if from%60 == 0 {
			s.Minutes = append(s.Minutes, r.Period(from, min(from+60, seconds)))
		}
	}
	return s
}

func hundredths(x float64) float64 { return math.Round(x*100) / 100 }
