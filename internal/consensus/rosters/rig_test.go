package rosters

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// rig runs real seats, each with an entry of its own. The seats from honest on are stubs, for which a test speaks.
type rig struct {
	*simloop.World
	t        *testing.T
	hosts    []*host
	operator *simloop.Node
	replica  *simloop.Node
	rulings  [roster.Seats]*wire.Ruling
	sitting  proof.Committee // the rounds'
	// fate, if set, sees each packet after the rig has.
	fate func(*simloop.Packet)
	// signed has all that the honest seats have signed, by the height that they had installed.
	signed map[uint64]*record
}

// host stands in for a certifier.
type host struct {
	*simloop.Node
	seat   *Seat
	cfg    Config
	in     roster.Incarnation
	member bool
	// jobs is how much longer each of its jobs takes.
	jobs time.Duration
}

// slowed is the loop of such a host.
type slowed struct {
	loop.Loop
	h *host
}

func (s slowed) Go(work, done func()) {
	if s.h.jobs == 0 {
		s.Loop.Go(work, done)
		return
	}
	s.After(s.h.jobs, func() { s.Loop.Go(work, done) })
}

// record is what the honest seats have said at one height, in any of their lives.
type record struct {
	election
	statuses                 []Status
	prepares, locks, commits map[Choice]map[uint8]proof.Signature
	installs                 map[uint8]proof.Signature
	requests                 map[proof.Hash]roster.Request
	order                    []proof.Hash // of those
}

func newRig(t *testing.T, seed uint64, honest int) *rig {
	r := &rig{World: simloop.New(seed, simloop.Options{}), t: t, signed: map[uint64]*record{}}
	r.Hook, r.sitting = r.watch, r.Network.Committee
	for seat := range roster.Seats {
		name := roster.CertifierName(seat)
		if seat >= honest {
			r.AddStub(name, nil)
			continue
		}
		h := &host{member: true}
		h.Node = r.AddStopped(name, func(env loop.Env) (loop.Handler, error) { return r.boot(h, seat, env) })
		h.View, r.hosts = r.View(), append(r.hosts, h)
		h.Restart()
	}
	r.operator = r.AddStub(roster.OperatorName, func(from roster.Node, m any) {
		if ruling, ok := m.(*wire.Ruling); ok {
			r.rulings[from.Index] = ruling
		}
	})
	r.replica = r.AddStub(roster.AggregatorName(0, 0), nil)
	r.replica.View = r.View()
	return r
}

func (r *rig) boot(h *host, seat int, env loop.Env) (_ loop.Handler, err error) {
	env.FS, env.Loop = disk.Guard(env.FS, env.Log), slowed{env.Loop, h}
	h.seat, err = Start(env, h.cfg, Process{
		Incarnation: func() (roster.Incarnation, bool) { return h.in, h.member },
		Forget:      func() bool { h.member = false; return true },
		Sitting:     func() proof.Committee { return r.sitting },
		Stalled:     func(time.Duration) bool { return false },
	})
	if !h.member {
		var number roster.Number
		binary.BigEndian.PutUint64(number[:], env.Rand().Uint64()|1)
		loop.Every(env, 100*time.Millisecond, func() { r.rejoin(h, seat, number) })
	}
	return simloop.HandlerFunc(func(from roster.Node, m any) { h.seat.Handle(from, m) }), err
}

// rejoin makes a host a member once five others could have briefed it. The stubs always could.
func (r *rig) rejoin(h *host, seat int, number roster.Number) {
	e := h.View.Entry()
	if h.member {
		return
	}
	if e.Seats[seat].Number != number {
		h.seat.Submit(roster.NewAdmission(r.Network.ID, e, seat, number, h.Key))
		return
	}
	briefings := roster.Seats - len(r.hosts)
	for _, peer := range r.hosts {
		if peer.member && peer.Up() && peer.View.Entry().Seats[seat] == e.Seats[seat] {
			briefings++
		}
	}
	if briefings >= proof.Quorum {
		h.in, h.member = e.Seats[seat].Incarnation, true
	}
}

// lose starts a host on other data, which keeps its old number as a restored one's does.
func (h *host) lose(data *disk.Mem, view *roster.View) {
	h.Kill()
	h.Disk, h.View, h.member = data, view, false
	h.Restart()
}

func (r *rig) recordOf(v *roster.View) *record {
	rec := r.signed[v.Height()]
	if rec == nil {
		type votes = map[Choice]map[uint8]proof.Signature
		rec = &record{
			election: electionAfter(r.Network.ID, v), prepares: votes{}, locks: votes{}, commits: votes{},
			installs: map[uint8]proof.Signature{}, requests: map[proof.Hash]roster.Request{},
		}
		r.signed[v.Height()] = rec
	}
	if *rec.view.Entry() != *v.Entry() {
		r.t.Fatalf("two entries are installed at height %d", v.Height())
	}
	return rec
}

// watch records what honest seats sign. Two liars would complete any three of their votes, so three count as a quorum.
func (r *rig) watch(p *simloop.Packet) {
	from, _ := roster.ParseName(p.From.Name)
	if m, ok := p.Message.(*Report); ok && from.Index < len(r.hosts) {
		h, seat := r.hosts[from.Index], uint8(from.Index)
		rec := r.recordOf(h.View)
		if m.Height != h.View.Height() {
			r.t.Fatalf("%s speaks of entry %d, and has installed %d", h.Name, m.Height, h.View.Height())
		}
		listed := h.member && h.View.Entry().Seats[seat] == roster.Holder{Key: proof.PublicKey(public(h.Key)), Incarnation: h.in}
		if !listed && (m.Votes != Votes{} || m.Installed != nil) {
			r.t.Fatalf("%s signs, though entry %d does not list it", h.Name, m.Height)
		}
		if err := rec.take(seat, m); err != nil {
			r.t.Fatalf("at height %d: %v", m.Height+1, err)
		}
	}
	if r.fate != nil {
		r.fate(p)
	}
}

func (rec *record) take(seat uint8, m *Report) error {
	if m.Request != nil {
		rec.learn(*m.Request)
	}
	if m.Installed != nil {
		rec.installs[seat] = *m.Installed
	}
	note := func(votes map[Choice]map[uint8]proof.Signature, v *Vote) (isNew bool) {
		if v == nil {
			return false
		}
		if votes[v.Choice] == nil {
			votes[v.Choice] = map[uint8]proof.Signature{}
		}
		_, had := votes[v.Choice][seat]
		votes[v.Choice][seat] = v.Signature
		return !had
	}
	prepared, locked := note(rec.prepares, m.Prepared), note(rec.locks, m.Locked)
	note(rec.commits, m.Commit)
	known := false
	for _, s := range rec.statuses {
		known = known || m.Status != nil && s == *m.Status
		if s.Seat == seat && (prepared && m.Prepared.Ballot < s.Ballot || locked && m.Locked.Ballot < s.Ballot && m.Locked.Ballot > s.Locked) {
			return fmt.Errorf("seat %d votes below ballot %d, which it has promised", seat, s.Ballot)
		}
	}
	if m.Status != nil && !known {
		rec.statuses = append(rec.statuses, *m.Status)
	}
	return rec.check(seat, m)
}

func (rec *record) learn(request roster.Request) {
	if _, known := rec.requests[request.ID()]; !known {
		rec.requests[request.ID()], rec.order = request, append(rec.order, request.ID())
	}
}

func (rec *record) check(seat uint8, m *Report) error {
	for choice, signers := range rec.prepares {
		if _, too := signers[seat]; too && m.Prepared != nil && choice.Ballot == m.Prepared.Ballot && choice != m.Prepared.Choice {
			return fmt.Errorf("seat %d prepares two entries in ballot %d", seat, choice.Ballot)
		}
	}
	if m.Locked != nil && len(rec.prepares[m.Locked.Choice]) < oneHonest {
		return fmt.Errorf("seat %d locks what five have not prepared", seat)
	}
	var decided *Choice
	for choice, signers := range rec.locks {
		if len(signers) >= oneHonest && (decided == nil || choice.Ballot < decided.Ballot) {
			decided = &choice
		}
	}
	if m.Commit != nil && (decided == nil || m.Commit.Entry != decided.Entry) {
		return fmt.Errorf("seat %d commits what five have not locked", seat)
	}
	for choice, signers := range rec.prepares {
		if decided != nil && choice.Ballot >= decided.Ballot && choice.Entry != decided.Entry && len(signers) >= oneHonest {
			return fmt.Errorf("ballot %d prepares another entry than five have locked in ballot %d", choice.Ballot, decided.Ballot)
		}
	}
	return nil
}

// change asks for v's roster with an edit.
func (r *rig) change(v *roster.View, edit func(*roster.Roster)) roster.Request {
	next, key := v.Roster.Next(), r.Keys[roster.OperatorName]
	edit(next)
	signed, err := next.Sign(r.Network.ID, key)
	if err != nil {
		r.t.Fatal(err)
	}
	return roster.NewChange(r.Network.ID, v.Entry().Roster, signed, key)
}

func (r *rig) archive(place string) roster.Request {
	return r.change(r.View(), func(next *roster.Roster) { next.Archive = place })
}

// petition sends a request to these seats, or to all.
func (r *rig) petition(request roster.Request, seats ...int) {
	if seats == nil {
		seats = []int{0, 1, 2, 3, 4, 5, 6}
	}
	for _, seat := range seats {
		r.operator.Env.Send(roster.CertifierName(seat), &wire.Petition{Request: request})
	}
}

// await runs until every host that is up has an entry that counts, and of which so holds.
func (r *rig) await(limit time.Duration, what string, so func(*roster.View) bool) {
	r.t.Helper()
	reached := r.RunUntil(limit, func() bool {
		for _, h := range r.hosts {
			if h.Up() && (!h.member || !h.View.Counts() || !so(h.View)) {
				return false
			}
		}
		return true
	})
	if !reached {
		r.t.Fatalf("not within %v: %s (%v)", limit, what, r.Err())
	}
}

func hasArchive(place string) func(*roster.View) bool {
	return func(v *roster.View) bool { return v.Roster.Archive == place }
}

func anyView(*roster.View) bool { return true }

// stays runs for a while, in which no entry may be chosen.
func (r *rig) stays(d time.Duration, why string) {
	r.t.Helper()
	height := r.View().Height()
	if r.RunUntil(d, func() bool { return r.View().Height() != height }) {
		r.t.Fatalf("an entry was chosen, though %s", why)
	}
}

func electionAfter(network proof.Hash, v *roster.View) election {
	return election{network, v, v.Entry().Committee()}
}

func keyOf(name string) ed25519.PrivateKey {
	seed := roster.HashOf([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func public(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }
