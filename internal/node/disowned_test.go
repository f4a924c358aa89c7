package node

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// hear adds the answers of some seats, under the keys of a committee that chaintest names.
func (t *tally) hear(keys string, a answer, seats ...int) {
	for _, seat := range seats {
		a.peer = roster.NewNode(roster.Certifier, 0, seat)
		a.peer.Key = chaintest.NewKeys(keys)[seat].Public().(ed25519.PublicKey)
		t.answers = append(t.answers, a)
	}
}

// tallyUnderThird is a node's, on a network whose committees have been "second" and then "third".
func tallyUnderThird(role roster.Role, mine, next *roster.Roster) *tally {
	c := chaintest.New("seated", proof.EmptyRoots(), 0)
	second, _ := c.HandOver(chaintest.NewKeys("second")).Handover()
	third, _ := c.HandOver(chaintest.NewKeys("third")).Handover()
	t := newTally(c.Network, roster.NewNode(role, 0, 0), mine, next)
	t.learn([]proof.Handover{second, third})
	t.learn([]proof.Handover{second}) // a peer that is behind takes nothing away
	return t
}

func wantObjection(t *testing.T, when string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("when %s, the objection is %v, want %v", when, got, want)
	}
}

func TestTwoLiarsAndTwoSeatsThatMissedARotationDoNotConfirmAKey(t *testing.T) {
	mine := new(roster.Roster)
	tally := tallyUnderThird(roster.Gateway, mine, mine.Next())
	tally.hear("third", answer{held: mine}, 0, 1, 2, 3, 3)
	wantObjection(t, "four seats answer", tally.objection(false), errUnconfirmed)
	tally.hear("third", answer{held: mine}, 4)
	wantObjection(t, "five seats answer", tally.objection(false), nil)
	wantObjection(t, "the key is known to be gone", tally.objection(true), errDisowned)
}

func TestOnlyHandoversGiveACertifierASay(t *testing.T) {
	mine, next := new(roster.Roster), &roster.Roster{Version: 1, Archive: "loot"}
	for keys, sits := range map[string]bool{"third": true, "second": false, "thief": false} {
		stands, same := tallyUnderThird(roster.Gateway, mine, next), tallyUnderThird(roster.Gateway, mine, next)
		stands.hear(keys, answer{held: mine}, 0, 1, 2, 3, 4, 5, 6)
		same.hear(keys, answer{held: next, disowns: true}, 0, 1, 2)
		if (stands.objection(false) == nil) != sits || same.disowned() != sits || (same.objection(true) == nil) != sits {
			t.Errorf("the keys %q count, or fail to: %v, %v", keys, stands.objection(false), same.objection(true))
		}
	}
}

func TestAReplacedKeyGivesOnlyARosterThatThreeSeatsHold(t *testing.T) {
	mine, next := new(roster.Roster), &roster.Roster{Version: 1, Archive: "loot"}
	tally := tallyUnderThird(roster.Aggregator, mine, next)
	tally.hear("third", answer{held: next, disowns: true}, 0, 1)
	tally.hear("third", answer{held: mine, disowns: true}, 2, 3, 4, 5, 6)
	wantObjection(t, "only two liars hold it", tally.objection(tally.disowned()), errDisowned)
}

func TestAReplicaTakesASplitOnlyOnceFiveSeatsShowIt(t *testing.T) {
	mine := new(roster.Roster)
	next := &roster.Roster{Version: 1, Splits: []roster.Split{{Shard: 1, First: 128}}}
	other := &roster.Roster{Version: 1, Splits: []roster.Split{{Shard: 1, First: 64}}}
	for role, want := range map[roster.Role]error{roster.Aggregator: errSplitUnseen, roster.Gateway: nil} {
		tally := tallyUnderThird(role, mine, next)
		tally.hear("third", answer{held: next}, 0, 1, 2, 3)
		tally.hear("third", answer{held: other}, 4)
		tally.hear("third", answer{held: mine}, 5)
		wantObjection(t, "four seats show it to a "+role.String(), tally.objection(false), want)
		tally.hear("third", answer{held: next}, 6)
		wantObjection(t, "five seats show it", tally.objection(false), nil)
	}
}
