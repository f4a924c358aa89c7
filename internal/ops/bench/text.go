package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// slowSender is the p99 send lag, in milliseconds, above which bench warns about itself.
const slowSender = 50

func (w Waits) String() string {
	ms := func(wait *float64) string {
		if wait == nil {
			return "unanswered"
		}
		return fmt.Sprintf("%.1f ms", *wait)
	}
	text := fmt.Sprintf("p50 %s, p99 %s, max %s", ms(w.P50), ms(w.P99), ms(w.Max))
	if w.Max == nil && w.Longest != nil {
		text += ", longest answered " + ms(w.Longest)
	}
	return text
}

// String lists the outcomes that occurred.
func (c Counts) String() string {
	names := [...]string{"offered", "certified", "conflicts", "expired", "refused", "of those withheld by bench", "unknown", "wrong", "spent", "unspent"}
	var parts []string
	for i, count := range c.fields() {
		if *count > 0 || i == 0 {
			parts = append(parts, fmt.Sprintf("%d %s", *count, names[i]))
		}
	}
	return strings.Join(parts, ", ")
}

func (f Figures) String() string {
	if f.Offered == 0 {
		return "none"
	}
	return fmt.Sprintf("%v; %v", f.Counts, f.Waits)
}

// String returns a few lines for a person.
func (s *Summary) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	ifAny := func(label string, f Figures) {
		if f.Offered > 0 {
			line(label, "%v", f)
		}
	}
	byCarrier := func(p *PhoneSpends) {
		for _, name := range carrierNames {
			if f, used := p.Carriers[name]; used {
				line("  "+name, "%v", f)
			}
		}
	}
	line("spends", "%v", s.Counts)
	line("rate", "%.0f certified a second, over %.1f s and %d connections", s.Rate, s.Duration, s.Connections)
	line("wait", "%v", s.Waits)
	for i, minute := range s.Minutes {
		if len(s.Minutes) > 1 {
			line(fmt.Sprint("minute ", i+1), "%v", minute.Waits)
		}
	}
	if p := s.Phones; p != nil {
		line("phones", "%v; %d HTTPS connections", p.Figures, p.Connections)
		byCarrier(&p.PhoneSpends)
		line("  repeats", "%.3f datagrams a request: %d hellos, %d sealed requests", p.RepeatsPerRequest, p.Repeats.Hellos, p.Repeats.Requests)
		line("  lookups", "%v", p.Lookups)
		if t := p.Turns; t != nil {
			line("  turns", "%d knocks; first answered in %v", p.Repeats.Knocks, t.Told)
			line("  order", "the last proof came at %.1f s; out of order by %v", t.LastProof, t.OutOfOrder)
		}
		if p.Flood > 0 {
			line("  flood", "%d datagrams", p.Flood)
		}
	}
	shards := s.Shards
	if w := s.Window; w != nil {
		line(fmt.Sprintf("%d-%d s", w.From, w.To), "%v", w.Figures)
		ifAny("  lookups", w.Lookups)
		ifAny("  old", w.OldLookups)
		ifAny("  replays", w.Replays)
		if w.RefusalWait.Max != nil {
			line("  refused in", "%v", w.RefusalWait)
		}
		if w.Phones != nil {
			line("  phones", "%v", w.Phones.Figures)
			byCarrier(w.Phones)
		}
		shards = w.Shards
	}
	for _, shard := range shards {
		if len(shards) > 1 {
			line(fmt.Sprint("  shard ", shard.Number), "%v", shard.Figures)
		}
	}
	for _, why := range slices.Sorted(maps.Keys(s.Refusals)) {
		line("refused", "%d %s", s.Refusals[why], strings.ReplaceAll(why, "_", " "))
	}
	if len(s.Refusals) > 0 {
		line("refused in", "%v", s.RefusalWait)
	}
	line("retries", "%v", s.Retries)
	line("lookups", "%v", s.Lookups)
	ifAny("  old", s.OldLookups)
	ifAny("replays", s.Replays)
	for _, group := range []map[string]Figures{s.Hostile, s.Unruly} {
		for _, name := range slices.Sorted(maps.Keys(group)) {
			line(name, "%v", group[name])
		}
	}
	ifAny("polls after acceptance", s.AcceptedPolls)
	ifAny("retries after acceptance", s.AcceptedRetries)
	line("bench", "%.2f cores; send lag %v", s.Cores, s.SendLag)
	line("wrong", "%d", s.Wrong)
	for _, example := range s.Examples {
		line("", "%q", example)
	}
	for _, note := range s.notes() {
		line("note", "%s", note)
	}
	return b.String()
}

func (s *Summary) notes() (notes []string) {
	if s.Interrupted {
		notes = append(notes, "interrupted: what was still waiting counts as unknown")
	}
	if s.SendLag.P99 != nil && *s.SendLag.P99 > slowSender {
		notes = append(notes, "bench itself sent late, which counts in the waits: give it more CPU, or use several machines")
	}
	if s.Unsent > 0 {
		notes = append(notes, fmt.Sprintf("%d requests were not sent, as too many were waiting; they count as unknown", s.Unsent))
	}
	if s.Phones != nil && s.Phones.Starved > 0 {
		notes = append(notes, fmt.Sprintf("%d times a phone waited because bench could open no more files: raise ulimit -n, or run several", s.Phones.Starved))
	}
	if s.Phones != nil && s.Phones.HeldBack > 0 {
		notes = append(notes, fmt.Sprintf("%d phones turned to HTTPS faster than bench can shake hands, and went on by datagram: real ones would have connected", s.Phones.HeldBack))
	}
	if s.Unground > 0 {
		notes = append(notes, fmt.Sprintf(`%d of the "full" spends found no full bucket to aim at`, s.Unground))
	}
	return notes
}
