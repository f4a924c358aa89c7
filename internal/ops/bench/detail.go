package bench

// maxDetailSeconds is the longest run that keeps a Detail for each second. One takes about 40 KB.
const maxDetailSeconds = 2 * 3600

// Detail is the requests other than fresh spends that were due in some time.
type Detail struct {
	Lookups    Tally `json:"lookups"`
	OldLookups Tally `json:"old_lookups"` // also in Lookups
	Replays    Tally `json:"replays"`
	// What unruly clients asked about a spend after they had heard that it was accepted.
	AcceptedPolls   Tally `json:"accepted_polls"`
	AcceptedRetries Tally `json:"accepted_retries"`
	// RefusalWait is of the fresh spends and their rivals.
	RefusalWait Histogram `json:"refusal_wait"`
}

func (d *Detail) update(e *expectation, change func(*Tally)) {
	switch {
	case e.replay:
		change(&d.Replays)
	case e.kind == polled && e.accepted:
		change(&d.AcceptedPolls)
	case e.kind == resent && e.accepted:
		change(&d.AcceptedRetries)
	case e.kind == lookupOld:
		change(&d.OldLookups)
		change(&d.Lookups)
	case e.kind == lookupRecent || e.kind == lookupUnspent:
		change(&d.Lookups)
	}
}

func (d *Detail) add(other *Detail) {
	d.Lookups.add(&other.Lookups)
	d.OldLookups.add(&other.OldLookups)
	d.Replays.add(&other.Replays)
	d.AcceptedPolls.add(&other.AcceptedPolls)
	d.AcceptedRetries.add(&other.AcceptedRetries)
	d.RefusalWait.add(&other.RefusalWait)
}

// DetailFigures describe a Detail. A kind of which nothing was sent is left out.
type DetailFigures struct {
	Lookups         Figures `json:"lookups,omitzero"`
	OldLookups      Figures `json:"old_lookups,omitzero"`
	Replays         Figures `json:"replays,omitzero"`
	AcceptedPolls   Figures `json:"accepted_polls,omitzero"`
	AcceptedRetries Figures `json:"accepted_retries,omitzero"`
	RefusalWait     Waits   `json:"refusal_wait,omitzero"`
}

// detailOf returns the figures for seconds from to to-1, or none if one of them has no detail.
func (r *Report) detailOf(from, to int) DetailFigures {
	var sum Detail
	for i := from; i < to; i++ {
		if r.Seconds[i].Detail == nil {
			return DetailFigures{}
		}
		sum.add(r.Seconds[i].Detail)
	}
	return DetailFigures{
		figuresOf(&sum.Lookups), figuresOf(&sum.OldLookups), figuresOf(&sum.Replays),
		figuresOf(&sum.AcceptedPolls), figuresOf(&sum.AcceptedRetries), waitsOf(&sum.RefusalWait, sum.RefusalWait.count()),
	}
}
