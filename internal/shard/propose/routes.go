package propose

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

const (
	// voterSilence is how long a seat counts as working with no answer from its voter.
	voterSilence = 1500 * time.Millisecond
	// mostSilence is how far a seat's answers may fall behind the others' before it is given no slice. It may miss one Echo.
	mostSilence = 3 * flow.PulseEvery / 2
	// mostLag is how far behind the other seats a checker may be before its voter is told.
	mostLag = 150 * time.Millisecond
	// catchUpTime is allowed to a checker that has just been given the shard, with a round's work at once.
	catchUpTime = 300 * time.Millisecond
)

// Routes is where each seat has this shard's slices checked: by its voter, or by the
// checker that the voter names. Followers keep it too, so that a new leader can start at once.
type Routes struct {
	env    loop.Env
	roster *roster.Roster  // that seats was last brought up to date with
	listed proof.Committee // that roster's keys
	seats  [proof.CommitteeSize]route
	extras []time.Duration // when the latest extra Echoes were sent
}

type route struct {
	to      string // empty if the seat has nobody to check for it
	movedAt time.Duration
	asked   time.Duration // when the newest Echo that the voter has answered was sent
	brokeAt time.Duration // when a connection with the voter last broke
	lag     time.Duration // the worst since the last Echo
	full    bool          // see wire.Echo
}

// NewRoutes returns routes that lead to the voters of the seats that have no checkers.
func NewRoutes(env loop.Env) *Routes {
	r := &Routes{env: env}
	r.followRoster()
	return r
}

func (r *Routes) followRoster() {
	if r.roster == r.env.Roster() {
		return
	}
	r.roster, r.listed = r.env.Roster(), r.env.Roster().Committee()
	for seat := range r.seats {
		if len(r.roster.ServingCheckers(seat)) == 0 {
			r.seats[seat].to = roster.CertifierName(seat)
		}
	}
}

// Ask sends each voter an Echo, which its answer's route rides on.
func (r *Routes) Ask() {
	r.followRoster()
	for seat := range r.seats {
		route, echo := &r.seats[seat], &wire.Echo{Sent: r.env.Elapsed()}
		if route.lag > mostLag {
			echo.Laggard, echo.Lag = route.to, route.lag
		}
		route.lag = 0
		r.env.Send(roster.CertifierName(seat), echo)
	}
}

// AskExtra sends each voter an Echo between two of Ask's, to learn only whether it is still there.
func (r *Routes) AskExtra() {
	now := r.env.Elapsed()
	r.extras = append(slices.DeleteFunc(r.extras, func(sent time.Duration) bool { return now-sent > voterSilence }), now)
	for seat := range r.seats {
		r.env.Send(roster.CertifierName(seat), &wire.Echo{Sent: now})
	}
}

// IsExtra reports whether an answer is to AskExtra.
func (r *Routes) IsExtra(m *wire.Echo) bool { return slices.Contains(r.extras, m.Sent) }

// Take follows a voter's answer, and reports whether its seat's route has moved.
func (r *Routes) Take(seat int, m *wire.Echo) bool {
	old, now := &r.seats[seat], r.env.Elapsed()
	if m.Sent <= old.asked || m.Sent > now {
		return false
	}
	old.asked, old.full = m.Sent, m.Full
	if m.Checker == old.to || !r.possible(seat, m.Checker) {
		return false
	}
	*old = route{to: m.Checker, movedAt: now, asked: m.Sent, brokeAt: old.brokeAt, full: m.Full}
	return true
}

// possible keeps a voter from having slices sent to anyone but its own seat.
func (r *Routes) possible(seat int, to string) bool {
	if to == "" {
		return len(r.env.Roster().ServingCheckers(seat)) > 0
	}
	n, listed := r.env.Roster().Node(to)
	return listed && n.Seat() == seat && !n.Removed()
}

// Break takes word that a connection with a seat's voter broke. The seat is vacant until it answers a later Echo.
func (r *Routes) Break(seat int) { r.seats[seat].brokeAt = r.env.Elapsed() }

// Prompt has a bit for each seat that has answered a recent Echo. One whose answers keep coming, but seconds late, has none.
func (r *Routes) Prompt() (seats uint8) {
	for seat, route := range r.seats {
		if r.env.Elapsed()-route.asked < voterSilence {
			seats |= 1 << seat
		}
	}
	return seats
}

// Answered returns until when five sitting certifiers count as present. Each does from when the newest
// Echo that it has answered was sent, for a grace of its own, so a silent one's says nothing of the others.
func (r *Routes) Answered(sitting proof.Committee, grace func(seat int) time.Duration) time.Duration {
	var due [proof.CommitteeSize]time.Duration
	for seat, route := range r.seats {
		if r.listed[seat] == sitting[seat] {
			due[seat] = route.asked + grace(seat)
		}
	}
	slices.Sort(due[:])
	return due[proof.CommitteeSize-proof.Quorum]
}

// Unstaffed reports whether seats with nobody to check this shard leave fewer than five
// that could. The log sees it too if voters are down, but only after fence.WitnessWindow. It does not
// for a newcomer, who notes its marks but cannot vote until it is in the sitting committee.
func (r *Routes) Unstaffed(sitting proof.Committee) bool {
	vacant, working := 0, 0
	for seat, route := range r.seats {
		switch {
		case route.to == "" || route.brokeAt > route.asked || r.listed[seat] != sitting[seat]:
			vacant++
		case r.env.Elapsed()-route.asked < voterSilence:
			working++
		}
	}
	return vacant > 0 && working < proof.Quorum
}

// Full reports whether seats with no room for this shard's spends leave fewer than five that could attest them.
func (r *Routes) Full() bool {
	full, working := 0, 0
	for _, route := range r.seats {
		switch {
		case route.to == "" || r.env.Elapsed()-route.asked >= voterSilence:
		case route.full:
			full++
		default:
			working++
		}
	}
	return full > 0 && working < proof.Quorum
}

// BySeat names the node that checks this shard for each seat, if any does.
func (r *Routes) BySeat() (names [proof.CommitteeSize]string) {
	for seat, route := range r.seats {
		names[seat] = route.to
	}
	return names
}

// prospects describes the seats to the rota. Silence is measured against the others, so that a leader's own pause blames nobody.
func (r *Routes) prospects(sitting proof.Committee, trip func(seat int) time.Duration) (seats prospects) {
	var answered [proof.CommitteeSize]time.Duration
	for seat, route := range r.seats {
		answered[seat] = route.asked
	}
	slices.Sort(answered[:])
	for seat, route := range r.seats {
		silence := answered[proof.CommitteeSize-paceSetter] - route.asked - trip(seat)
		seats[seat].trip = trip(seat)
		if route.to == "" || route.full || route.brokeAt > route.asked || r.listed[seat] != sitting[seat] || silence > mostSilence {
			seats[seat].trip = absent
		}
		if n, _ := r.roster.Node(route.to); !r.roster.SameSite(r.env.Name, route.to) {
			seats[seat].site = n.Site
		}
	}
	return seats
}

// leadsTo reports whether a node is the one that checks this shard for its seat.
func (r *Routes) leadsTo(n roster.Node) bool { return n.Seat() >= 0 && r.seats[n.Seat()].to == n.Name }

// noteOwing takes a seat that has yet to attest a step that was due at a time.
// If it is well behind, its voter hears of that, and may give the shard to another checker.
func (r *Routes) noteOwing(seat int, since time.Duration) {
	route := &r.seats[seat]
	route.lag = max(route.lag, r.env.Elapsed()-max(since, route.movedAt+catchUpTime))
}
