package sequencer

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// One set of votes certifies rounds 1 to 3, and the power fails as the third is announced.
func TestNoRoundIsAnnouncedBeforeFiveSeatsHaveSyncedItsParent(t *testing.T) {
	n := newCommittee(t, 1, 1, Config{})
	n.Roster.Archive = "somewhere"
	keepers := 0
	n.AddStub(roster.OperatorName, func(_ roster.Node, m any) {
		if recent, ok := m.(*wire.Recent); ok && slices.ContainsFunc(recent.Rounds, func(r chain.Round) bool { return r.Header.Round == 2 }) {
			keepers++
		}
	})
	n.hook = func(p *simloop.Packet) {
		vote, ok := p.Message.(*ballot.CommitVote)
		p.Drop = ok && vote.Round < 3
	}
	n.elect()
	n.wantRounds(3, 5*time.Second)
	n.leader.Crash()
	for seat := range proof.CommitteeSize {
		n.certifier(seat).Crash()
	}
	n.Run(time.Second)
	for seat := range proof.CommitteeSize {
		n.certifier(seat).Restart()
		n.Node(roster.OperatorName).Env.Send(roster.CertifierName(seat), &wire.RoundsRequest{From: 2, Count: 1})
	}
	n.Run(100 * time.Millisecond)
	if keepers < proof.Quorum {
		t.Fatalf("round 3 is announced, and %d seats have round 2", keepers)
	}
}
