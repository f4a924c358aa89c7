package admission

import (
	"time"

	"keelstone.example/keelstone/internal/gateway/fair"
	"keelstone.example/keelstone/proof"
)

// Account is what admission knows of one caller. The zero value has sent nothing.
// Note is safe for concurrent use, and the rest belongs to one [Controller].
type Account struct {
	// Group, if set, competes with other callers in its place.
	Group *Group

	spends, lookups waste
	ground          grinding
	cost            fading // of what it has offered
	habit           habit
}

// Group is callers of whom one party can make any number: a maker's devices, or
// addresses without a token. Together they get one caller's share, and divide it fairly.
type Group struct {
	all     Account
	cost    fading // as its members are charged
	members fair.Crowd
}

const (
	costLife = 2 * time.Second
	// A forgery spoils the batch that it is checked in, and an old state needs a disk read. A shard counts the latter as so many spends.
	wastedCost = 9
	// A caller is light if floodShare of all the cost is that of callers who cost farMore. By chance alone, some
	// of an even crowd are below the rest. The share is small, as a flood whose clients hold back is mostly hidden.
	farMore, floodShare = 4, 0.25
)

// Note learns from a shard's answer whether a request was work for nothing new.
func (a *Account) Note(lookup, wasted bool) {
	if lookup {
		a.lookups.note(wasted)
	} else {
		a.spends.note(wasted)
	}
	if a.Group != nil {
		a.Group.all.Note(lookup, wasted)
	}
}

// NoteArrival takes the state of each request as it arrives.
func (a *Account) NoteArrival(id *proof.Hash) {
	a.ground.arrive(id)
	if a.Group != nil {
		a.Group.all.NoteArrival(id)
	}
}

// Waste is the chance that its next request is wasteful. Reading old states says nothing against a caller's spends.
func (a *Account) Waste(lookup bool) float64 {
	share := max(a.spends.share(), a.ground.share())
	if lookup {
		return max(share, a.lookups.share())
	}
	return share
}

// Hostile reports that hardly any of its spends are new and true. No replica need be asked before it is refused.
func (a *Account) Hostile() bool { return a.Waste(false) > 0.9 }

func (a *Account) costOf(r *Request) float64 {
	return float64(r.States) * (1 + (wastedCost-1)*a.Waste(r.Lookup))
}

// fading is a sum that fades over costLife.
type fading struct {
	sum float64
	at  time.Duration
}

// add returns the new sum.
func (f *fading) add(now time.Duration, amount float64) float64 {
	if now > f.at || f.sum == 0 { // different connections' requests may come a little out of order
		f.sum, f.at = f.sum/(1+(now-f.at).Abs().Seconds()/costLife.Seconds()), now
	}
	f.sum += amount
	return f.sum
}

// habit is how a caller stood shortly before any present shortage began.
type habit struct {
	usual, next standing // as the spell before last began, and the last
	spell       int
	spared      int // the sign until which it is a large bystander
}

// standing is a caller's recent cost, and that of all callers.
type standing struct{ own, all float64 }

const (
	// A spell is spellSigns without a shortage. That is longer than a flood takes to cause one.
	spellSigns = 2 * samples
	// A bystander's cost has risen by ownRise at most, and that of all callers by othersRise times as much.
	ownRise, othersRise = 2, 1.5
	// A flood's client soon holds back, and sends less than a steady caller. Its queue may last for sparedSigns more.
	sparedSigns = 8 * samples
)

// bystander reports whether a caller costs about what it used to, while others have risen. A small caller may by chance, and
// most do after an outage, as they were held back. So only a large one is believed then, or for longer than it looks so.
func (h *habit) bystander(now standing, spell, sign int, afterOutage bool) bool {
	if spell != h.spell {
		if h.usual = h.next; spell > h.spell+1 {
			h.usual = standing{}
		}
		h.spell, h.next = spell, now
	}
	if now.own > ownRise*h.usual.own {
		h.spared = 0
		return false
	}
	othersRose := now.all/h.usual.all > othersRise*now.own/h.usual.own
	if othersRose && h.usual.own > floodShare*h.usual.all {
		h.spared = sign + sparedSigns
	}
	return sign < h.spared || othersRose && !afterOutage
}

// callers places requests among all that a gateway has lately been offered.
type callers struct {
	cost            fading
	byCost, byCount fair.Crowd
	signs, calm     int // all, and those at which neither the gateway nor a shard was short of room
}

// place takes whether an outage has just ended.
func (cs *callers) place(now time.Duration, r *Request, afterOutage bool, random func() float64) fair.Place {
	a, lot, requests := r.From, random(), float64(r.States)
	if g := a.Group; g != nil { // its rank among the members is its height in their column
		level := fair.LevelOf(lot * a.cost.add(now, a.costOf(r)) / g.cost.add(now, a.costOf(r)))
		g.members.Add(now, level, requests)
		above, on := g.members.Shares(level)
		a, lot = &g.all, max(1-above-on*random(), 0)
	}
	cost := a.costOf(r)
	lately := standing{a.cost.add(now, cost), cs.cost.add(now, cost)}
	column := lately.own / lately.all
	level := fair.LevelOf(lot * column)
	cs.byCost.Add(now, level, cost)
	cs.byCount.Add(now, level, requests)
	above, _ := cs.byCost.Shares(fair.LevelOf(farMore * column))
	bystander := a.habit.bystander(lately, cs.calm/spellSigns, cs.signs, afterOutage)
	return fair.Place{Level: level, Light: above > floodShare || bystander || r.Called}
}
