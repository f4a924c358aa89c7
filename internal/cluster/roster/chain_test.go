package roster_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

// history makes a chain by the real rules, with the cast's votes.
type history struct {
	simloop.Cast
	t     *testing.T
	views []*roster.View // by height
}

func newHistory(t *testing.T) *history {
	h := &history{Cast: simloop.NewCast(1, simloop.Options{}), t: t}
	signed := h.sign(h.Roster, h.operator())
	h.views = []*roster.View{roster.Unchained(h.Roster, signed)}
	h.grant(roster.Request{Founding: &roster.Founding{Sitting: h.Network.Committee, Operator: proof.PublicKey(publicOf(h.operator())), Roster: signed}})
	return h
}

func keyNamed(name ...any) ed25519.PrivateKey {
	seed := roster.HashOf(fmt.Append(nil, name...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func publicOf(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func (h *history) operator() ed25519.PrivateKey { return h.Keys[roster.OperatorName] }

func (h *history) newest() *roster.View { return h.views[len(h.views)-1] }

func (h *history) sign(r *roster.Roster, key ed25519.PrivateKey) []byte {
	signed, err := r.Sign(h.Network.ID, key)
	if err != nil {
		h.t.Fatal(err)
	}
	return signed
}

func (h *history) change(edit func(*roster.Roster)) roster.Request {
	next := h.newest().Roster.Next()
	edit(next)
	return roster.NewChange(h.Network.ID, h.newest().Entry().Roster, h.sign(next, h.operator()), h.operator())
}

func (h *history) admission(seat int) roster.Request {
	return roster.NewAdmission(h.Network.ID, h.newest().Entry(), seat, roster.Number{1, byte(len(h.views))}, h.Keys[roster.CertifierName(seat)])
}

func (h *history) grant(requests ...roster.Request) *roster.View {
	h.t.Helper()
	next, err := h.newest().Next(h.Network.ID, requests...)
	if err != nil {
		h.t.Fatal(err)
	}
	h.views = append(h.views, h.Choose(h.newest(), next))
	return next
}

func (h *history) replace(seat int) {
	name, key := roster.CertifierName(seat), keyNamed(len(h.views))
	h.grant(h.change(func(r *roster.Roster) { r.Rekey(name, publicOf(key)) }))
	h.Keys[name] = key
	h.grant(h.admission(seat))
}

func move(r *roster.Roster, seats ...int) {
	for _, seat := range seats {
		n := r.Certifiers()[seat]
		n.Instance++
		r.Put(n)
	}
}

func TestWhatMayFollowAnEntry(t *testing.T) {
	h := newHistory(t)
	id, thief, nothing := h.Network.ID, keyNamed("thief"), func(*roster.Roster) {}
	stale, replayed := h.admission(0), h.change(nothing)
	h.grant(h.admission(0), h.change(func(r *roster.Roster) { r.Archive = "a" }))
	e := h.newest().Entry()
	replayed.Change.Roster = h.change(nothing).Change.Roster
	moved := *e
	moved.Seats[1].Instance++
	unsigned := roster.NewRotation(id, e.Operator, thief)
	unsigned.Rotation.Key = proof.PublicKey(publicOf(keyNamed("other")))
	rekey := func(names ...string) roster.Request {
		return h.change(func(r *roster.Roster) {
			for _, name := range names {
				r.Rekey(name, publicOf(keyNamed(name)))
			}
		})
	}
	for what, requests := range map[string][]roster.Request{
		"nothing":                            nil,
		"an empty request":                   {{}},
		"two kinds in one request":           {{Admission: h.admission(1).Admission, Change: h.change(nothing).Change}},
		"a former incarnation's admission":   {stale},
		"an admission by another key":        {roster.NewAdmission(id, e, 1, roster.Number{1}, thief)},
		"an admission of another instance":   {roster.NewAdmission(id, &moved, 1, roster.Number{1}, h.Keys["certifier-1"])},
		"an admission with no number":        {roster.NewAdmission(id, e, 1, roster.Number{}, h.Keys["certifier-1"])},
		"admissions out of order":            {h.admission(2), h.admission(1)},
		"a change of an earlier roster":      {roster.NewChange(id, replayed.Change.Replaces, replayed.Change.Roster, h.operator())},
		"a change by another key":            {roster.NewChange(id, e.Roster, replayed.Change.Roster, thief)},
		"a version that skips":               {h.change(func(r *roster.Roster) { r.Version++ })},
		"a roster that is no successor":      {h.change(func(r *roster.Roster) { r.Nodes[7].Key = publicOf(thief) })},
		"a roster with another operator":     {rekey(roster.OperatorName)},
		"two new certifiers' keys":           {rekey("certifier-1", "certifier-2")},
		"three vacant seats":                 {h.change(func(r *roster.Roster) { move(r, 1, 2, 3) })},
		"a rotation of another key":          {roster.NewRotation(id, proof.PublicKey{1}, thief)},
		"a rotation that its key disowns":    {unsigned},
		"a rotation beside a roster":         {roster.NewRotation(id, e.Operator, thief), h.change(nothing)},
		"a first roster at a later height":   {{Founding: &roster.Founding{Operator: e.Operator, Roster: h.views[1].Signed}}},
		"a change that is another network's": {roster.NewChange(proof.Hash{1}, e.Roster, replayed.Change.Roster, h.operator())},
	} {
		if _, err := h.newest().Next(id, requests...); err == nil {
			t.Errorf("an entry takes %s", what)
		}
	}
}

func TestAReplacementFromBeforeTheChainCanBeCalledOff(t *testing.T) {
	h := newHistory(t)
	sitting, replacing := h.Roster.Certifiers()[2], h.Roster.Next()
	replacing.Rekey(sitting.Name, publicOf(keyNamed("new")))
	h.views = h.views[:1]
	h.grant(roster.Request{Founding: &roster.Founding{
		Sitting: h.Network.Committee, Operator: proof.PublicKey(publicOf(h.operator())), Roster: h.sign(replacing, h.operator()),
	}})
	if _, err := h.newest().Next(h.Network.ID, h.admission(2)); err == nil {
		t.Fatal("the key that the roster shuts out is admitted")
	}
	h.grant(h.change(func(r *roster.Roster) { r.Reinstate(sitting) }))
	if v := h.grant(h.admission(2)); len(v.Links) != 1 || v.Entry().Vacancies() != 0 {
		t.Fatalf("the chain has %d links, and ends with %+v", len(v.Links), v.Entry())
	}
}

func TestOnlyAChangeOfHandsBeginsAGeneration(t *testing.T) {
	h := newHistory(t)
	want := func(v *roster.View, generation uint64, vacancies int) {
		t.Helper()
		if e := v.Entry(); e.Generation() != generation || e.Vacancies() != vacancies {
			t.Fatalf("entry %d has generation %d, and %d vacancies", e.Height, e.Generation(), e.Vacancies())
		}
	}
	want(h.grant(h.change(func(r *roster.Roster) { r.Archive = "a" })), 0, 0)
	want(h.grant(h.admission(3)), 3, 0)
	want(h.grant(h.change(func(r *roster.Roster) { move(r, 0, 3) })), 4, 2)
	if h.newest().Entry().Lists(0, publicOf(h.Keys["certifier-0"]), roster.Incarnation{Since: 4}) {
		t.Error("a vacant seat lists a process")
	}
	want(h.grant(h.admission(0), h.admission(3)), 5, 0)
	if version := h.newest().Roster.Version; version != 3 {
		t.Errorf("two changes and three admissions made version %d", version)
	}
}

func TestANewOperatorsKeyIsNotBoundByAThiefsRoster(t *testing.T) {
	h, key := newHistory(t), keyNamed("new")
	before, thiefs := h.newest().Roster, h.operator()
	h.grant(h.change(func(r *roster.Roster) { r.Rekey("aggregator-0-0", publicOf(key)) })) // the new key is no secret
	rotated := h.grant(roster.NewRotation(h.Network.ID, h.newest().Entry().Operator, key))
	if n, _ := rotated.Roster.ByKey(publicOf(key)); n.Role != roster.Operator || !rotated.Roster.Disowns(publicOf(thiefs)) {
		t.Fatalf("the new key is taken for %s", n.Name)
	}
	if _, err := rotated.Next(h.Network.ID, h.change(func(*roster.Roster) {})); err == nil {
		t.Fatal("the old key still changes the roster")
	}
	h.Keys[roster.OperatorName] = key
	h.grant(h.change(func(r *roster.Roster) { r.Put(before.Replicas(0)[0]) }))
}

func TestANodeAtAnyHeightFollowsToAnyLaterOne(t *testing.T) {
	h := newHistory(t)
	for seat := range roster.Seats {
		h.replace(seat)
		h.grant(h.change(func(r *roster.Roster) { r.Archive = fmt.Sprint(seat) }))
	}
	for _, from := range h.views {
		for _, to := range h.views {
			v, err := from.Follow(h.Network.ID, h.Network.Committee, &to.Chain)
			if to.Height() <= from.Height() {
				if !errors.Is(err, roster.ErrOutdated) {
					t.Fatalf("from %d back to %d: %v", from.Height(), to.Height(), err)
				}
			} else if err != nil || *v.Entry() != *to.Entry() || !v.Roster.SaysSameAs(to.Roster) || len(v.Links) != len(to.Links) {
				t.Fatalf("from %d to %d: %v", from.Height(), to.Height(), err)
			}
		}
	}
	for _, knows := range h.views { // a folder with no entry, whose handovers have come this far
		if _, err := h.views[0].Follow(h.Network.ID, knows.Entry().Committee(), &h.newest().Chain); err != nil {
			t.Fatalf("from the committee of entry %d: %v", knows.Height(), err)
		}
	}
}

func TestAFalseChainIsRefused(t *testing.T) {
	h := newHistory(t)
	h.replace(0)
	h.replace(1)
	h.grant(h.change(func(r *roster.Roster) { r.Archive = "a" }))
	for what, edit := range map[string]func(c *roster.Chain){
		"four commit votes":            func(c *roster.Chain) { c.Newest.Commits = c.Newest.Commits[:4] },
		"one commit vote five times":   func(c *roster.Chain) { c.Newest.Commits = slices.Repeat(c.Newest.Commits[:1], 5) },
		"four installations":           func(c *roster.Chain) { c.Installed = c.Installed[:4] },
		"commit votes as installation": func(c *roster.Chain) { c.Installed = c.Newest.Commits },
		"an edited entry":              func(c *roster.Chain) { c.Entry().Seats[0].Since++ },
		"another roster":               func(c *roster.Chain) { c.Signed = h.views[2].Signed },
		"a link left out":              func(c *roster.Chain) { c.Links = c.Links[:2] },
		"a link that nobody chose":     func(c *roster.Chain) { c.Links[1].Commits = nil },
		"no links":                     func(c *roster.Chain) { c.Links = nil },
	} {
		for _, from := range h.views[:2] {
			c := h.newest().Chain
			c.Links = slices.Clone(c.Links)
			edit(&c)
			if _, err := from.Follow(h.Network.ID, h.Network.Committee, &c); err == nil {
				t.Errorf("a node at height %d takes a chain with %s", from.Height(), what)
			}
		}
	}
}

// Anyone can make a chain of their own, for the same network.
func TestAChainOfStrangersKeysIsRefused(t *testing.T) {
	h, forger := newHistory(t), simloop.NewCast(2, simloop.Options{})
	forger.Network.ID = h.Network.ID
	forged := forger.Decree(nil, forger.Roster)
	// It even ends with the true committee, whose word that it counts a certifier would not wait for.
	ending := forged.Successor()
	ending.Entry().SetRoster(h.Roster, h.views[0].Signed)
	ending.Signed = h.views[0].Signed
	forger.Choose(forged, ending)
	for _, from := range h.views {
		for _, c := range []*roster.View{forged, forger.Decree(forged, forger.Roster), ending} {
			if _, err := from.Follow(h.Network.ID, h.Network.Committee, &c.Chain); err == nil {
				t.Errorf("a node at height %d takes the strangers' entry %d", from.Height(), c.Height())
			}
		}
	}
}

func TestAVacantSeatDoesNotMakeAnEntryCount(t *testing.T) {
	h := newHistory(t)
	c := h.grant(h.change(func(r *roster.Roster) { move(r, 0) })).Chain
	left := ed25519.Sign(h.Keys["certifier-0"], roster.InstalledStatement(h.Network.ID, 2, c.Entry().Hash()))
	c.Installed = append(roster.Votes{{Signature: proof.Signature(left)}}, c.Installed[:4]...)
	if _, err := h.views[1].Follow(h.Network.ID, h.Network.Committee, &c); err == nil {
		t.Fatal("the instance that was left behind is one of the five")
	}
}

func TestTheChainGrowsOnlyWithReplacedCertifiers(t *testing.T) {
	h := newHistory(t)
	size := func() int {
		data, err := cbor.Marshal(h.newest().Bare())
		if err != nil {
			t.Fatal(err)
		}
		return len(data)
	}
	first := size()
	for i := range 1000 {
		h.grant(h.admission(i % roster.Seats))
		h.grant(h.change(func(r *roster.Roster) { r.Archive = fmt.Sprint(i) }))
	}
	busy := size()
	for i := range 20 {
		h.replace(i % roster.Seats)
	}
	t.Logf("%d bytes at first, %d after 2,000 changes, and %d more for each replaced certifier", first, busy, (size()-busy)/20)
	if busy > first+300 || size() > busy+20*1500 {
		t.Fatal("the chain has grown by more")
	}
	if _, err := h.views[1].Follow(h.Network.ID, h.Network.Committee, &h.newest().Chain); err != nil {
		t.Fatal(err)
	}
}
