package fence

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func TestARestartIsHonouredOnlyAfterSilenceAndForItsOwnTerm(t *testing.T) {
	c := newCommittee(t, 1)
	silence, claim := Silence(c.Network.RoundLength), c.claim(3, 0, 1)
	restart := roster.Restart{Replaces: 3, At: proof.Position{Term: 9, Index: 99}}
	wait := func(d time.Duration, want bool) {
		t.Helper()
		c.Run(d)
		if c.registries[0].Honours(restart) != want {
			t.Fatalf("at %v, honoured is %v", c.Elapsed(), !want)
		}
	}
	c.Run(silence)
	c.want(claim, c.note(claim, 1), c.noted(0, 3, 1))
	wait(silence-time.Second, false)
	wait(time.Second, true)
	c.seat(0).Restart() // it cannot know what it missed
	wait(silence-time.Second, false)
	wait(time.Second, true)
	restart.Replaces = 2
	wait(0, false)
}

func TestARestartEndsTheOldTermsWhateverTheKey(t *testing.T) {
	c := newCommittee(t, 1)
	old := c.claim(3, 0, 1)
	c.wantGrant(old, Mark{})
	c.Roster = c.Roster.Next()
	c.Roster.SetRestart(roster.Restart{Replaces: 3, At: proof.Position{Term: 9, Index: 99}})
	c.want(old, c.note(old, 1), nil)
	c.want(old, &Ask{Claim: c.claim(9, 0, 1)}, nil)
	c.wantGrant(c.claim(10, 0, 1), Mark{})
}

func TestTheOperatorsStoredClaimVerifiesAndGivesNoAuthority(t *testing.T) {
	c := newCommittee(t, 2)
	c.Roster.SetRestart(roster.Restart{At: proof.Position{Term: 9}})
	claim := SignClaim(c.Network.ID, c.Keys[roster.OperatorName], 0, 9, byOperator, 0)
	if err := claim.Verify(c.Network.ID, c.Roster); err != nil || claim.Current(c.Network.ID, c.Roster) {
		t.Errorf("it is current, or does not verify: %v", err)
	}
}

func TestAMarkThatIsOnlyHeardPutsOffARestartUnlessTheShardIsGivenUp(t *testing.T) {
	c := newCommittee(t, 1)
	claim, r := c.claim(3, 0, 1), c.registries[0]
	heard := func() (answered bool) {
		c.hear = func(_ roster.Node, m any) { _, answered = m.(*Heard) }
		r.Hear(c.Roster.Replicas(0)[0], c.note(claim, 1))
		c.Run(time.Second)
		return answered
	}
	c.Run(Silence(c.Network.RoundLength))
	if !heard() || r.Silent(0) || r.Extent(0).Index != 0 {
		t.Fatal("the mark is unanswered, has left the shard silent, or is noted")
	}
	if r.Doubt(1); heard() {
		t.Fatal("a certifier answers that may have forgotten a restart")
	}
	r.EndDoubt()
	c.Roster = c.Roster.Next()
	c.Roster.SetRestart(roster.Restart{Replaces: 3, At: proof.Position{Term: 9, Index: 99}})
	if heard() {
		t.Fatal("the leader of a restarted log is answered")
	}
}
