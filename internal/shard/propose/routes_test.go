package propose

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// stoppedClock is a loop that only tells the time.
type stoppedClock struct{ loop.Loop }

func (stoppedClock) Elapsed() time.Duration { return time.Minute }

func TestANewcomerIsNotOneOfTheFiveUntilItSits(t *testing.T) {
	listed := &roster.Roster{}
	for seat := range proof.CommitteeSize {
		key := proof.PublicKey{byte(1 + seat)}
		listed.Put(roster.Node{Name: roster.CertifierName(seat), Role: roster.Certifier, Index: seat, Key: key[:]})
	}
	routes := NewRoutes(loop.Env{Loop: stoppedClock{}, Roster: func() *roster.Roster { return listed }})
	for seat := range proof.Quorum {
		routes.Take(seat, &wire.Echo{Sent: time.Minute, Checker: roster.CertifierName(seat)})
	}
	before := listed.Committee()
	before[0] = proof.PublicKey{100}
	if !routes.Unstaffed(before) {
		t.Error("four sitting certifiers and a newcomer count as a quorum")
	}
	if routes.Unstaffed(listed.Committee()) {
		t.Error("the same five are no quorum after the handover")
	}
	routes.Take(proof.Quorum, &wire.Echo{Sent: time.Minute, Checker: roster.CertifierName(proof.Quorum)})
	if routes.Unstaffed(before) {
		t.Error("five sitting certifiers beside a newcomer are no quorum")
	}
}

func TestTheSeatsAreFullOnceFewerThanFiveHaveRoom(t *testing.T) {
	for _, c := range []struct {
		roomy, full int
		want        bool
	}{{5, 2, false}, {4, 3, true}, {4, 1, true}, {4, 0, false}} {
		listed := &roster.Roster{}
		routes := NewRoutes(loop.Env{Loop: stoppedClock{}, Roster: func() *roster.Roster { return listed }})
		for seat := range c.roomy + c.full {
			routes.Take(seat, &wire.Echo{Sent: time.Minute, Checker: roster.CertifierName(seat), Full: seat >= c.roomy})
		}
		if routes.Full() != c.want {
			t.Errorf("%+v: Full is %v", c, !c.want)
		}
	}
}
