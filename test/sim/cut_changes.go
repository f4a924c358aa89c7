package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
)

// CutChanges makes one kind of change, and every machine loses power at one step of each of its entries. All come back on their
// own disks, and a new node starts only once its entry counts. Rounds must resume with no operator, and the change must end.
// The first cutChangesGrid seeds have each kind at each step.
const CutChanges = 140 * themeSeeds

const (
	// cutChangeLimit is how long rounds may take to resume after such a cut.
	cutChangeLimit = 20 * time.Second
	// mostCuts covers the longest change. Without a limit no admission could end, as each cut has the newcomer ask afresh.
	mostCuts = 4
)

var (
	// changeKinds each begin a change, and return a test of whether it is over.
	changeKinds = []struct {
		name  string
		begin func(*cutChange) (over func() bool)
	}{
		{"gateway-added", (*cutChange).addGateway},
		{"certifier-replaced", (*cutChange).replaceCertifier},
		{"program-switched", (*cutChange).switchProgram},
		{"certifier-moved", (*cutChange).moveCertifier},
		{"checker-added", (*cutChange).addChecker},
		{"gateway-replaced", (*cutChange).replaceGateway},
		{"checker-removed", (*cutChange).removeChecker},
		{"shard-split", (*cutChange).split},
		{"key-rotated", (*cutChange).rotate},
		{"replica-moved", (*cutChange).moveReplica},
		{"shard-grown", (*cutChange).grow},
	}
	// changeSteps each report whether the seats have got so far with an entry.
	changeSteps = []struct {
		name    string
		reached func(progress) bool
	}{
		{"one-has-installed", func(p progress) bool { return p.installed >= 1 }},
		{"five-have-installed", func(p progress) bool { return p.installed >= quorum }},
		{"it-counts-for-one", func(p progress) bool { return p.counts >= 1 }},
		{"it-counts-for-five", func(p progress) bool { return p.counts >= quorum }},
		{"one-has-prepared", func(p progress) bool { return p.prepared }},
		{"one-has-locked", func(p progress) bool { return p.locked }},
		{"one-has-committed", func(p progress) bool { return p.committed }},
	}
	cutChangesGrid = uint64(len(changeKinds) * len(changeSteps))
)

func init() { addStory(CutChanges, story{archived: true, guarded: true, plan: (*plan).planCutChange}) }

func (p *plan) planCutChange(seed uint64) {
	cell := int((seed - CutChanges + cutChangesGrid - 1) % cutChangesGrid)
	kind, step := changeKinds[cell%len(changeKinds)], changeSteps[cell/len(changeKinds)]
	p.mode, p.replicas, p.shards, p.stormTime = rolling, 3, min(p.shards, 2), 100*time.Second
	p.certifyDelay = min(p.certifyDelay, 300*time.Millisecond)
	p.story = func(r *run) {
		c := &cutChange{run: r, step: step.name, reached: step.reached}
		r.every(superviseEvery, c.startExtras)
		r.every(time.Second, c.gossipAmongSeats)
		r.once(func() bool { return r.rounds.issued >= 2 && r.unready() == "" }, func() {
			r.injected("cut-change/"+kind.name, step.name)
			c.over = kind.begin(c)
			r.later(r.plan.stormTime-r.Elapsed()-time.Second, func() { r.failf("change-stuck", "%s is not over", kind.name) })
			r.once(c.ended, func() { r.stormEnds = true })
		})
	}
}

type cutChange struct {
	*run
	step    string
	reached func(progress) bool
	over    func() bool

	// extras are the gateways and checkers, which do nothing here but answer the nodes that wait.
	extras []*simloop.Node
	// cutFor is the height of the last entry during which the power was cut.
	cutFor     uint64
	votes      progress
	cuts, held int
}

// progress is how far the seats have got with one entry.
type progress struct {
	prepared, locked, committed bool
	installed, counts           int
}

func (c *cutChange) ended() bool {
	return c.cuts > 0 && c.held == 0 && c.publisher.settled() && c.over()
}

// arm cuts the power at the step of each entry from now on. It looks whenever a seat reports, and lets nothing after that arrive.
func (c *cutChange) arm() {
	c.cutFor = c.counted().Height()
	c.raise(c.plan.stormTime, &c.storm.widespread)
	cutting := false
	c.meddle(c.plan.stormTime, func(p *simloop.Packet) {
		if m, ok := p.Message.(*rosters.Report); ok && !cutting && c.cuts < mostCuts && c.reached(c.progressWith(m)) {
			cutting = true
			c.later(0, func() {
				cutting = false
				c.cut()
			})
		}
		p.Drop = p.Drop || cutting
	})
}

func (c *cutChange) progressWith(m *rosters.Report) progress {
	if v := &c.votes; m.Height == c.cutFor {
		v.prepared, v.locked, v.committed = v.prepared || m.Prepared != nil, v.locked || m.Locked != nil, v.committed || m.Commit != nil
	}
	p := c.votes
	for _, seat := range c.certifiers() {
		if seat.View.Height() > c.cutFor {
			p.installed++
			p.counts += either(seat.View.Counts(), 1, 0)
		}
	}
	return p
}

func (c *cutChange) cut() {
	c.cutFor, c.votes, c.cuts, c.held = c.cutFor+1, progress{}, c.cuts+1, c.held+1
	c.injected("power-loss-everywhere", c.step, c.cutFor)
	if slices.ContainsFunc(c.certifiers(), func(m *machine) bool { return m.View.Height() == c.cutFor && !m.View.Counts() }) {
		c.saw("cuts-before-an-entry-counts")
	}
	for _, m := range c.machines {
		c.stop(m, true, c.between(0, 2*time.Second))
	}
	for _, n := range c.extras {
		n.Crash()
	}
	if c.spares != nil {
		for _, p := range c.spares.learners {
			p.Crash()
		}
	}
	before, cuts, limit := c.rounds.number(), c.cuts, c.Elapsed()+cutChangeLimit
	c.once(func() bool {
		if c.Elapsed() > limit {
			c.failf("full-stop-held", "no round follows %d, though every machine is back since entry %d was cut at %s", before, c.cutFor, c.step)
		}
		return c.rounds.issued > before+1 || c.cuts > cuts
	}, func() { c.held-- })
}

// gossipAmongSeats passes on entries that do not count yet, as processes do even between two programs.
func (c *cutChange) gossipAmongSeats() {
	for _, m := range c.certifiers() {
		if peer := oneOf(c.World.Rand(), c.certifiers()...); m.Up() && peer.Up() && peer.View.Beyond(&m.View.Chain) {
			m.Offer(&peer.View.Chain)
		}
	}
}

// startExtras is the machines' services, which go by the entry that counts.
func (c *cutChange) startExtras() {
	for _, n := range c.extras {
		if listed := c.counted().Roster.Lists(n.Name, n.Key.Public().(ed25519.PublicKey)); !listed {
			n.Kill()
		} else if !n.Up() && c.publisher.equip(n) {
			n.Restart()
		}
	}
}

// addExtra is for the name's present key.
func (c *cutChange) addExtra(name string) {
	disks, confirmsNone := rollback.Disks{Folder: disk.NewMem()}, func(chain.Round) (_ wire.Latest, _ bool) { return }
	c.extras = append(c.extras, c.AddStopped(name, func(env loop.Env) (loop.Handler, error) {
		gate, _ := rollback.OpenMemory(env, disks, confirmsNone)
		return gate, nil
	}))
}

// whenSettled runs f once the roster that the operator now wants counts.
func (c *cutChange) whenSettled(f func()) { c.once(c.publisher.settled, f) }

func (c *cutChange) listGateway() string {
	n := roster.NewNode(roster.Gateway, 0, len(c.Roster.Gateways()))
	c.Keys[n.Name] = c.newKey()
	n.Key, n.Address = c.Keys[n.Name].Public().(ed25519.PublicKey), n.Name+".invalid:1"
	c.Roster = c.Roster.Next()
	c.Roster.Put(n)
	c.addExtra(n.Name)
	return n.Name
}

func atOnce() bool { return true }

func (c *cutChange) addGateway() func() bool {
	c.arm()
	c.listGateway()
	return atOnce
}

func (c *cutChange) replaceGateway() func() bool {
	name := c.listGateway()
	c.whenSettled(func() {
		c.arm()
		c.Rekey(name)
		c.addExtra(name)
	})
	return atOnce
}

func (c *cutChange) addChecker() func() bool {
	c.arm()
	c.addExtra(c.AddChecker(c.Rand().IntN(roster.Seats)).Name)
	return atOnce
}

func (c *cutChange) removeChecker() func() bool {
	name := c.AddChecker(c.Rand().IntN(roster.Seats)).Name
	c.addExtra(name)
	c.whenSettled(func() {
		c.arm()
		c.Roster = c.Roster.Next()
		c.Roster.Remove(name)
	})
	return atOnce
}

func (c *cutChange) replaceCertifier() func() bool {
	m := oneOf(c.Rand(), c.certifiers()...)
	key := c.Rekey(m.Name)
	committee := c.Roster.Committee()
	c.storm.committees[committee.Hash()] = committee
	return c.succeed(m, key, m.Instance)
}

func (c *cutChange) moveCertifier() func() bool {
	m := oneOf(c.Rand(), c.certifiers()...)
	id, _ := c.Roster.Node(m.Name)
	id.Instance++
	c.Roster = c.Roster.Next()
	c.Roster.Put(id)
	for _, seat := range c.certifiers() {
		seat.moves.approved = []roster.Move{id.Move()}
	}
	return c.succeed(m, m.Key, id.Instance)
}

// succeed leaves a certifier running until the entry that shuts it out counts, and then starts its successor.
func (c *cutChange) succeed(m *machine, key ed25519.PrivateKey, instance uint64) func() bool {
	c.arm()
	c.whenSettled(func() {
		c.swapDisk(m, disk.NewMem(), 0)
		m.Key, m.Instance, m.guard = key, instance, guarded{}
	})
	return func() bool { return c.counted().Entry().Vacancies() == 0 && c.inOffice() }
}

// switchProgram has each node leave for the next program once it obeys the roster that names that.
// Only entries and the seats' reports pass between the two.
func (c *cutChange) switchProgram() func() bool {
	c.arm()
	c.Roster = c.Roster.Next()
	c.Roster.Nodes[0].Admin = fmt.Sprint("switched:", c.Roster.Version)
	version := c.Roster.Version
	switched := func(n *simloop.Node) bool { return n.View != nil && n.View.Roster.Version >= version }
	c.meddle(c.plan.stormTime, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Counted, *wire.Petition, *rosters.Report:
		default:
			p.Drop = p.Drop || switched(p.From) != switched(p.To)
		}
	})
	return atOnce
}

func (c *cutChange) split() func() bool {
	span := oneOf(c.Rand(), c.rounds.latest().Cut...)
	c.arm()
	for _, id := range c.Split(span.Shard, span.First+1+uint8(c.Rand().IntN(int(span.Last-span.First)))) {
		c.addMachine(id).life = new(life)
	}
	return func() bool { return len(c.rounds.latest().Cut) == len(c.Roster.Shards()) }
}

func (c *cutChange) rotate() func() bool {
	t := &theft{run: c.run, stolen: c.publisher.key, fresh: c.newKey(), own: c.Roster, victim: c.replicas(0)[0]}
	for seat := range c.publisher.trusted {
		c.publisher.trusted[seat] = publicOf(t.fresh)
	}
	c.arm()
	t.rotate()
	return func() bool { return c.counted().Entry().Operator == publicOf(t.fresh) && !c.counted().AwaitsRoster() }
}

func (c *cutChange) moveReplica() func() bool {
	return c.byLearners(1, (*spares).drain)
}

func (c *cutChange) grow() func() bool {
	return c.byLearners(2, (*spares).grow)
}

// byLearners is for a change that the seats make in steps, as they do a repair.
func (c *cutChange) byLearners(promotions int, wish func(*spares)) func() bool {
	s := c.startSpares(8)
	c.once(func() bool { return len(c.Roster.Machines) > 0 }, func() {
		c.arm()
		wish(s)
	})
	return func() bool { return s.promoted >= promotions }
}
