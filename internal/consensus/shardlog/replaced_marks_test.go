package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// Two liars show a replaced mark that one honest seat has too, and spoil every quorum that they are in.
func TestTwoLiarsCannotCrowdOutAnHonestSeatWithAReplacedMark(t *testing.T) {
	s := replacedMark(t, 3)
	s.certifiers[5].Restart()
	s.certifiers[6].Restart()
	s.Hook = func(p *simloop.Packet) {
		if m, is := p.Clone().(*fence.Granted); is && m.Grant.Seat < 2 {
			m.Generation++
			m.Grant.Signature, p.Message = fence.SignGrant(s.Network.ID, p.From.Key, m.Claim, m.Generation, m.Grant.Seat, m.Mark, m.Grant.Noted).Signature, m
		} else if is {
			p.Delay = 20 * time.Millisecond
		}
	}
	s.commit(1)
	s.converge()
}

// Grants say nothing of the terms after their own, which a rival may have won and marked before the candidate gives up.
func TestACandidateThatGivesUpKeepsTheEntriesOfALaterLeader(t *testing.T) {
	s := replacedMark(t, 5)
	var loser *replica
	var lost *fence.Candidacy
	s.await("five grants of the replaced mark", 5*time.Second, func() (five bool) {
		for _, r := range s.replicas {
			if c := r.log.election.campaign; c != nil && c.candidacy != nil && !five {
				five = c.candidacy.Mandate(func(fence.Grant) bool { return true }) != nil
				loser, lost = r, c.candidacy
			}
		}
		return five
	})
	s.certifiers[5].Restart()
	s.certifiers[6].Restart()
	s.certifiers[4].Kill()
	s.certifiers[4].Disk = s.certifiers[5].Disk.Clone() // so that the next claim gets three grants without that mark
	s.certifiers[4].Restart()
	loser.log.SetEligible(false)
	s.commit(1)
	s.converge()

	s.Hook = dropNotes
	e := s.propose(s.leader())
	s.await("it is acknowledged", time.Second, func() bool { return s.leader().log.progress(loser.log.self).Match == e.Index })
	loser.log.giveUp(&campaign{candidacy: lost})
	if !loser.log.wal.Contains(e.Position) {
		t.Fatalf("it has dropped %v, whose mark is on its way", e.Position)
	}
}
