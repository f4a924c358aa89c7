package admission

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// A trip is late if it takes minQueue longer than is usual.
	minQueue = 15 * time.Millisecond
	// A panel has so many phones. A quarter of it sets the usual trip, or shows loss by repeating.
	// An address or a caller may have several seats in it, as a carrier's phones share few addresses, but only one repeat.
	panelSize, seats = 300, 4
	// Loss has ended once fewer than fewRepeats of a panel repeat.
	fewRepeats = panelSize / 12
	// usualRounds is how far back the usual trip is looked for.
	usualRounds = 30
	// With no trip for so many signs, nothing is known of the link.
	unseenSigns = 3 * samples
	// siteBits is the IPv6 prefix that one subscriber may hold whole.
	siteBits = 48
)

// Sender is where a request came from.
type Sender struct {
	// Address is not valid for one who is believed at any address.
	Address netip.Addr
	Caller  *Account
	// Worth is how many callers this one counts as. The phones of an app may share a large token.
	Worth float64
}

// trips finds the link's queue. That is beyond the socket, so it shows only in the time from a phone's Key to its
// Request. A far phone's trip is always long, so there is a queue only while every trip is late, and any one phone can end it.
// A sender chooses its own trip and repeats. So what is usual, and whether packets are lost, is judged by panels of different senders.
type trips struct {
	usual [usualRounds]time.Duration // the least of each round's panels, or zero
	late  time.Duration              // zero until a panel has sat
	panel panel
	lossy bool // a panel has shown loss since the queue began

	signs, queuedFor, unseenFor int
	prompt                      bool    // a trip since the last sign was not late
	idle                        average // the share of signs with no queue
}

type panel struct {
	trips   []time.Duration
	repeats int
	sites   map[netip.Prefix]int
	callers map[*Account]float64
}

// NoteTrip takes the time from a Key's sending to the arrival of its Request, if that was admitted.
// It reports whether to note the request's repeat.
func (c *Controller) NoteTrip(from Sender, trip time.Duration) bool {
	t, p := &c.link.trips, &c.link.panel
	t.unseenFor, t.prompt = 0, t.prompt || trip < t.late
	site, _ := from.Address.Prefix(min(from.Address.BitLen(), siteBits)) // that length is in range
	if len(p.trips) == panelSize || site.IsValid() && p.sites[site] == seats || p.callers[from.Caller] >= seats*from.Worth {
		return false
	}
	if p.sites == nil {
		p.sites, p.callers = map[netip.Prefix]int{}, map[*Account]float64{}
	}
	p.trips = append(p.trips, trip)
	p.sites[site]++
	p.callers[from.Caller]++
	return (!site.IsValid() || p.sites[site] == 1) && p.callers[from.Caller] <= max(from.Worth, 1)
}

// NoteRepeat counts a request that its phone has sent again, once for each request.
func (c *Controller) NoteRepeat() { c.link.panel.repeats++ }

func (t *trips) observe() {
	if t.prompt || t.late == 0 || t.unseenFor >= unseenSigns {
		t.queuedFor, t.lossy = 0, false
	} else if t.unseenFor == 0 {
		t.queuedFor++
	}
	if t.queuedFor == 0 || t.distant() {
		t.idle.count = 1
	}
	t.idle.observe(time.Second, samples)
	t.prompt, t.unseenFor = false, t.unseenFor+1
	if !t.lossy { // no trip is usual on a full link, so none from before is forgotten
		if t.signs++; t.signs%samples == 0 {
			t.usual[t.signs/samples%usualRounds] = 0
		}
	}
	if len(t.panel.trips) == panelSize {
		t.judge(t.panel)
		t.panel = panel{}
	}
}

// distant reports whether the phones that are left are only far away. A real queue that long would lose packets.
func (t *trips) distant() bool { return t.queuedFor >= longestQueue && !t.lossy }

func (t *trips) judge(p panel) {
	t.lossy = p.repeats >= panelSize/4 || t.lossy && p.repeats >= fewRepeats
	slices.Sort(p.trips)
	quartile, usual := p.trips[panelSize/4], &t.usual[t.signs/samples%usualRounds]
	if *usual == 0 || quartile < *usual {
		*usual = quartile
	}
	t.late = quartile + minQueue
	for _, usual := range t.usual {
		if usual > 0 {
			t.late = min(t.late, usual+minQueue)
		}
	}
}
