package roster_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// newFleet has shard 0's replicas in the sites a, b and c, and two spare machines in each of those and in d.
func newFleet(t *testing.T) *history {
	h := newHistory(t)
	h.grant(h.change(func(r *roster.Roster) {
		for i, n := range r.Servers() {
			n.Site, n.Address = string(rune('a'+n.Index%4)), fmt.Sprintf("host%d:1", i)
			r.Put(n)
		}
		for _, name := range strings.Fields("a1 a2 b1 b2 c1 c2 d1 d2") {
			r.AddMachine(roster.Machine{Name: name, Host: name, Site: name[:1], Ports: roster.PortsFor(100, 4), Key: proof.PublicKey(publicOf(keyNamed(name)))})
		}
	}))
	return h
}

func (h *history) step(do roster.Action, index uint8) roster.Request {
	return h.newest().Ask(roster.Step{Do: do, Index: index})
}

func (h *history) add(index uint8, machine string) roster.Request {
	m, _ := h.newest().Roster.Machine(machine)
	offer := roster.NewOffer(h.Network.ID, m, keyNamed("offer", len(h.views)), keyNamed(machine))
	return h.newest().Ask(roster.Step{Do: roster.AddLearner, Index: index, Offer: offer})
}

func (h *history) repair(index uint8, machine string) {
	h.t.Helper()
	h.grant(h.add(index, machine))
	h.grant(h.step(roster.Close, index))
	h.grant(h.step(roster.Promote, index))
}

func (h *history) refuses(r roster.Request, why string) {
	h.t.Helper()
	if _, err := h.newest().Next(h.Network.ID, r); err == nil || !strings.Contains(err.Error(), why) {
		h.t.Errorf("want %q, got %v", why, err)
	}
}

func TestStepsGiveASpareAReplicasPlaceAndNothingElse(t *testing.T) {
	h := newFleet(t)
	before := h.newest()
	old := before.Roster.Replicas(0)[1]
	h.repair(1, "d1")
	r := h.newest().Roster
	if n := r.Replicas(0)[1]; n.On != "d1" || n.Site != "d" || !n.Succeeds(old) || len(r.Learners()) > 0 || r.SignedVersion() != before.Roster.Version {
		t.Errorf("the successor is %+v, in version %d after %d steps", n, r.Version, r.Steps)
	}
	if !reflect.DeepEqual(roster.Except(r.Servers(), old.Name), roster.Except(before.Roster.Servers(), old.Name)) {
		t.Error("another node has changed")
	}
	if _, err := roster.Open(h.newest().Signed, h.Network.ID, publicOf(h.operator())); err == nil {
		t.Error("the roster passes for the operator's without its entry")
	}
	for _, from := range h.views[:len(h.views)-1] { // a node may have missed any of it
		got, err := from.Follow(h.Network.ID, h.Network.Committee, &h.newest().Chain)
		if err != nil || !got.Roster.SaysSameAs(r) {
			t.Errorf("from height %d: %v", from.Height(), err)
		}
	}
	if r := h.grant(h.change(func(*roster.Roster) {})).Roster; r.Steps != 0 || r.Replicas(0)[1].On != "d1" {
		t.Error("the operator's next roster does not follow the steps")
	}
}

func TestWhatNoStepCanDo(t *testing.T) {
	h := newFleet(t)
	h.refuses(h.add(1, "a1"), "losing site a would then stop shard 0")
	h.refuses(h.add(3, "d1"), "has not asked for that place")
	h.refuses(h.add(1, "unlisted"), "has joined")
	h.refuses(h.step(roster.Promote, 1), "does not have")
	forged := h.add(1, "d1")
	forged.Step.Offer.Key = proof.PublicKey(publicOf(keyNamed("thief")))
	h.refuses(forged, "did not sign")

	first, rival := h.add(1, "b1"), h.add(2, "c1")
	h.grant(first)
	if _, err := h.newest().Next(h.Network.ID, rival); !errors.Is(err, roster.ErrOutdated) {
		t.Errorf("a step for an earlier roster: %v", err)
	}
	h.refuses(h.add(2, "c1"), "one repair at a time")
	h.refuses(h.add(1, "b2"), "has already")
	h.refuses(h.step(roster.Promote, 1), "not closed")
	h.refuses(h.step(0, 1), "no step does that")
	h.grant(h.step(roster.Close, 1))
	h.grant(h.step(roster.Reopen, 1))
	h.refuses(h.step(roster.Promote, 1), "not closed")
	h.grant(h.step(roster.DropLearner, 1))
	if !h.newest().Roster.Retires(first.Step.Offer.Key[:]) {
		t.Error("a dropped learner's key is not retired")
	}
	h.refuses(h.newest().Ask(*first.Step), roster.ErrOutdated.Error())

	h.repair(1, "b1")
	h.refuses(h.add(1, "b1"), "already runs")
	h.grant(h.change(func(r *roster.Roster) { r.Desired.Draining = []string{"b2"} }))
	h.refuses(h.add(1, "b2"), "being drained")
	h.grant(roster.NewRotation(h.Network.ID, h.newest().Entry().Operator, keyNamed("new operator")))
	h.refuses(h.add(1, "d1"), "has yet to sign")
}

func TestAShardGrowsByPairsAndNoFurtherThanAsked(t *testing.T) {
	h := newFleet(t)
	h.grant(h.change(func(r *roster.Roster) { r.Grow(0, 5) }))
	h.refuses(h.add(5, "d1"), "has not asked")
	h.grant(h.add(3, "a1"))
	h.refuses(h.step(roster.Promote, 3), "two places at once")
	h.refuses(h.step(roster.Close, 3), "no holder")
	h.refuses(h.add(4, "a2"), "losing site a")
	h.grant(h.add(4, "d1"))
	r := h.grant(h.step(roster.Promote, 3)).Roster
	if len(r.Replicas(0)) != 5 || len(r.Learners()) > 0 || !r.Desired.IsZero() {
		t.Errorf("%d replicas, %d learners, and still wanted: %+v", len(r.Replicas(0)), len(r.Learners()), r.Desired)
	}
	h.refuses(h.add(5, "b1"), "has not asked")
}

func TestTheOperatorsLearnerWaitsForItsFolderAndHoldsUpNoRepair(t *testing.T) {
	h := newFleet(t)
	h.grant(h.change(func(r *roster.Roster) {
		n := roster.NewNode(roster.Learner, 0, 0)
		n.Key, n.Address, n.Site = publicOf(keyNamed("copied")), "elsewhere:1", "d"
		r.Put(n)
		r.Depart(r.Replicas(0)[0], "elsewhere")
	}))
	h.refuses(h.step(roster.DropLearner, 0), "only the operator")
	h.refuses(h.add(1, "d1"), "losing site d")
	h.grant(h.add(1, "b1"))
	h.grant(h.step(roster.Close, 1))
	h.refuses(h.step(roster.Close, 0), "one replica at a time")
	h.grant(h.step(roster.Promote, 1))
	h.grant(h.step(roster.Close, 0))
	if r := h.grant(h.step(roster.Promote, 0)).Roster; !r.Desired.IsZero() || r.Replicas(0)[0].Machine() != "elsewhere" {
		t.Errorf("still wanted: %+v", r.Desired)
	}
}

func TestAHundredRepairsLeaveTheRosterNoLarger(t *testing.T) {
	h, size := newFleet(t), 0
	for i := range 100 {
		h.grant(h.add(1, "d2"))
		h.grant(h.step(roster.DropLearner, 1))
		if h.repair(1, []string{"b1", "d1"}[i%2]); i == 2*roster.KeptKeys+1 {
			size = len(h.newest().Signed)
		}
	}
	if grown := len(h.newest().Signed) - size; grown > 32 { // some numbers have more digits
		t.Errorf("it has grown by %d bytes", grown)
	}
}

func TestAChangeOfSeatsOutlastsStepsAndNothingElse(t *testing.T) {
	h := newFleet(t)
	h.repair(0, "a1")
	moving := func() roster.Request {
		r := h.change(func(r *roster.Roster) { move(r, 3); r.Archive = "smuggled" })
		statement := roster.Statement("change", h.Network.ID, r.Change.Replaces, roster.HashOf(r.Change.Roster), true)
		r.Change.SeatsOnly, r.Change.Signature = true, proof.Signature(ed25519.Sign(h.operator(), statement))
		return r
	}
	waiting, plain := moving(), h.change(func(r *roster.Roster) { move(r, 3) })
	h.repair(1, "b1")
	h.refuses(plain, roster.ErrOutdated.Error())
	plain.Change.SeatsOnly = true
	h.refuses(plain, "not signed")
	v := h.grant(waiting)
	if r := v.Roster; r.Certifiers()[3].Instance != 1 || !v.Entry().Seats[3].Vacant() || r.Replicas(0)[1].On != "b1" || r.Archive != "" || r.Steps != 0 {
		t.Errorf("the roster is %+v", r)
	}
	h.grant(h.admission(3))
	h.repair(2, "c1")
	h.refuses(waiting, roster.ErrOutdated.Error())

	calledOff := moving()
	h.grant(h.change(func(*roster.Roster) {}))
	h.repair(2, "c2")
	h.refuses(calledOff, roster.ErrOutdated.Error())
}
