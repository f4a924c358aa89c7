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
}

// Group is callers of whom one party can make any number: a maker's devices, or
// addresses without a token. Together they get one caller's share, and divide it fairly.
type Group struct {
	all     Account
	cost    fading // as its members are charged
	members fair.Crowd
}

const (
	costLife = time.Second
	// A forgery spoils the batch that it is checked in, and an old state needs a disk read. A shard counts the latter as so many spends.
	wastedCost = 9
	// A caller is light if floodShare of all the cost is that of callers who cost farMore. By chance alone, some
	// of an even crowd are below the rest. The share is small, as a flood whose clients hold back is mostly hidden.
	farMore, floodShare = 4, 0.25
	// A lookup stands lookupHeight times as high as a spend. So lookups are refused first, but some always pass.
	lookupHeight = 6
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

// callers places requests among all that a gateway has lately been offered.
type callers struct {
	cost            fading
	byCost, byCount fair.Crowd
}

func (cs *callers) place(now time.Duration, r *Request, random func() float64) fair.Place {
	a, lot, requests := r.From, random(), float64(r.States)
	if g := a.Group; g != nil { // its rank among the members is its height in their column
		level := fair.LevelOf(lot * a.cost.add(now, a.costOf(r)) / g.cost.add(now, a.costOf(r)))
		g.members.Add(now, level, requests)
		above, on := g.members.Shares(level)
		a, lot = &g.all, max(1-above-on*random(), 0)
	}
	cost := a.costOf(r)
	column := a.cost.add(now, cost) / cs.cost.add(now, cost)
	if r.Lookup {
		lot *= lookupHeight
	}
	level := fair.LevelOf(lot * column)
	cs.byCost.Add(now, level, cost)
	cs.byCount.Add(now, level, requests)
	above, _ := cs.byCost.Shares(fair.LevelOf(farMore * column))
	return fair.Place{Level: level, Light: above > floodShare || r.Called}
}
