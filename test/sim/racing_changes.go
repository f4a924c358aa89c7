package sim

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/sys/disk"
)

// RacingChanges is two copies of the operator's folder that each move a replica of one shard under the same version, again and again.
// Each reaches its own side of the committee, and the two liars show each side a face. One roster must count, and never both.
const RacingChanges = 109 * themeSeeds

// raceLimit is how long a race may stay undecided once the seats can talk.
const raceLimit = 20 * time.Second

func init() { addStory(RacingChanges, story{plan: (*plan).planRacingChanges}) }

func (p *plan) planRacingChanges(uint64) {
	p.mode, p.replicas, p.maxRate, p.stormTime = pair, 3, 0, 30*time.Second
	p.story = func(r *run) {
		r.later(r.between(2*time.Second, 3*time.Second), func() {
			r.giveLiarsTwoFaces()
			r.raceChanges()
		})
	}
}

func (r *run) giveLiarsTwoFaces() {
	for _, m := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) && m.lie != twin }) {
		other := r.addMachine(m.id)
		other.lie, other.Disk = twin, m.Disk.Clone()
		if m.lie == honest {
			m.lie = twin
		}
	}
}

// rival is one copy's change. If it moves a replica, key is the successor's.
type rival struct {
	request roster.Request
	moves   *machine
	key     ed25519.PrivateKey
}

func (r *run) newRival(m *machine) rival {
	c, next := rival{}, r.Roster.Next()
	if r.mayLose(m) {
		c.moves, c.key = m, r.newKey()
		next.Rekey(m.Name, c.key.Public().(ed25519.PublicKey))
	} else {
		next.Nodes[0].Admin = fmt.Sprint(m.Name, ":", next.Version)
	}
	c.request = roster.NewChange(r.Network.ID, r.counted().Entry().Roster, r.publisher.sign(next), r.publisher.key)
	return c
}

func (r *run) raceChanges() {
	replicas, version := r.some(2, r.replicas(r.anyShard())), r.Roster.Version
	rivals := []rival{r.newRival(replicas[0]), r.newRival(replicas[1])}
	parted := r.between(0, 6*time.Second)
	r.injected("changes-race", replicas, parted)

	side, deadline := map[*simloop.Node]int{}, r.Elapsed()+parted+raceLimit
	r.takeSides(side)
	hinder := func(p *simloop.Packet) {
		_, vote := p.Message.(*rosters.Report)
		p.Drop = vote && (side[p.From] != side[p.To] || r.Chance(0.3))
	}
	if r.Chance(0.5) {
		hinder = r.hideChoice(oneOf(r.Rand(), r.honestSeats()...))
	}
	r.raise(parted+time.Second, &r.storm.widespread)
	healed := r.meddle(parted, hinder)
	asks := r.meddle(time.Hour, func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Petition); ok {
			p.Drop = m.Request != rivals[side[p.To]].request
		}
	})
	var press func()
	press = func() {
		switch {
		case r.counted().Roster.Version > version:
			healed()
			asks()
			r.endRace(rivals)
			return
		case r.Elapsed() > deadline:
			r.failf("race-undecided", "neither roster counts, %v after the seats could talk again", raceLimit)
		case r.storm.over || r.Elapsed() > deadline-raceLimit:
		case r.Chance(0.3):
			r.takeSides(side)
		case r.Chance(0.2):
			r.arm(oneOf(r.Rand(), r.honestSeats()...))
		}
		for _, c := range rivals {
			r.publisher.send(c.request)
		}
		r.After(petitionEvery, r.apart(press))
	}
	press()
}

// hideChoice lets only one seat hear the commit votes of a first choice, and nobody hear from it afterwards.
// The others restart, which leaves them only their locks to keep them from choosing the rival.
func (r *run) hideChoice(witness *machine) func(*simloop.Packet) {
	height, restarted := witness.View.Height(), false
	return func(p *simloop.Packet) {
		m, vote := p.Message.(*rosters.Report)
		switch knows := witness.View.Height() > height; {
		case !vote || p.To == witness.Node:
		case !knows:
			without := *m
			without.Commit, p.Message = nil, &without
		case p.From == witness.Node:
			p.Drop = true
		case !restarted:
			restarted, p.Drop = true, true
			r.later(0, func() {
				r.injected("choice-hidden", witness)
				for _, seat := range r.certifiers() {
					if seat != witness {
						r.stop(seat, false, 0)
					}
				}
			})
		case m.Locked != nil && m.Locked.Ballot == 1: // from which they could commit again
			without := *m
			without.Locked, without.Commit, p.Message = nil, nil, &without
		}
	}
}

// takeSides puts the two faces of each liar apart, and the honest seats anywhere.
func (r *run) takeSides(side map[*simloop.Node]int) {
	faces := map[string]int{}
	for _, m := range r.certifiers() {
		if first, seen := faces[m.Name]; seen {
			side[m.Node] = 1 - first
		} else {
			side[m.Node] = r.Rand().IntN(2)
			faces[m.Name] = side[m.Node]
		}
	}
}

// endRace does what the winning command would: it gives the moved replica's successor a folder.
func (r *run) endRace(rivals []rival) {
	r.saw("races-decided")
	r.publisher.follow()
	for _, c := range rivals {
		if m := c.moves; m != nil && roster.HashOf(c.request.Change.Roster) == r.counted().Entry().Roster {
			r.loot.retired = append(r.loot.retired, retiredKey{m.id, m.Key})
			r.swapDisk(m, disk.NewMem(), r.spell()/2)
			m.Key, r.Keys[m.Name] = c.key, c.key
		}
	}
	r.later(r.between(0, 3*time.Second), r.raceChanges)
}
