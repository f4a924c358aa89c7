package shardlog

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// takeAsMandated has every replica believe that a term is from's, so that a test's messages get as far as Raft.
func (s *shard) takeAsMandated(from *replica, term uint64) {
	for _, r := range s.replicas {
		r.log.mandates[from.log.self] = fence.Mandate{Claim: fence.Claim{Term: term}, Grants: make([]fence.Grant, proof.Quorum)}
	}
}

func TestOnlyATermsOwnerIsFollowed(t *testing.T) {
	s, a, b, c := settled(t)
	last, genuine := a.log.wal.Last(), a.log.leading.mandate
	for _, term := range []uint64{last.Term, last.Term + 1} {
		claim := fence.SignClaim(s.Network.ID, c.Key, 0, term, 2, 7)
		for _, mandate := range []*fence.Mandate{nil, genuine, {Claim: claim}, {Claim: claim, Grants: genuine.Grants}} {
			c.Env.Send(b.Name, &Signal{Type: pb.MsgHeartbeat, Term: term, Mandate: mandate})
			c.Env.Send(b.Name, &Signal{Type: pb.MsgSnap, Term: term, LogTerm: term, Index: last.Index + 9, Mandate: mandate})
			c.Env.Send(b.Name, &Append{Term: term, AfterTerm: last.Term, After: last.Index, EntryTerm: term, Mark: last.Index + 1})
			s.never("b followed c", func() bool { return b.log.Leader() != a.Name || b.log.wal.Last() != last })
		}
	}
}

func TestAMandateNeedsFiveDifferentSeats(t *testing.T) {
	s, a, _, _ := settled(t)
	genuine := a.log.leading.mandate
	for _, grants := range [][]fence.Grant{genuine.Grants[1:], slices.Repeat(genuine.Grants[:1], proof.Quorum)} {
		if (&fence.Mandate{Claim: genuine.Claim, Grants: grants}).Granted(s.Network.ID, s.Roster) {
			t.Errorf("%v make a mandate", grants)
		}
	}
}

func TestARestartedFollowerJoinsThoughTheCertifiersOfItsTermAreGone(t *testing.T) {
	for _, keysKept := range []bool{true, false} {
		s, a, b, c := settled(t)
		term := a.term
		s.Rekey(roster.CertifierName(int(a.log.leading.mandate.Grants[0].Seat)))
		if !keysKept {
			s.Roster = s.Roster.Next()
			for i := range s.Roster.Nodes {
				s.Roster.Nodes[i].FormerKeys = nil
			}
		}
		c.Kill()
		b.Restart()
		s.Run(3 * voteTime)
		s.commit(1)
		if keysKept && a.term != term {
			t.Fatalf("a replacement ended term %d", term)
		}
	}
}

func TestAFollowerWhoseRosterLacksNewCertifiersStillCounts(t *testing.T) {
	countsWithAnOldRoster(t, 2, false)
}

func TestAFollowerTakesTheKeysThatItsRosterLacksFromTheRounds(t *testing.T) {
	countsWithAnOldRoster(t, 3, true)
}

// countsWithAnOldRoster leaves a leader one follower, whose roster lacks the keys of so many of the term's grants.
func countsWithAnOldRoster(t *testing.T, lacking int, knowsCommittee bool) {
	s, a, b, c := settled(t)
	term, stale := a.term, s.Roster.Next()
	for _, g := range a.log.leading.mandate.Grants[:lacking] {
		seat := slices.IndexFunc(stale.Nodes, func(n roster.Node) bool { return n.Name == roster.CertifierName(int(g.Seat)) })
		stale.Nodes[seat].Key = make([]byte, len(stale.Nodes[seat].Key))
	}
	if knowsCommittee {
		s.config.Committee = s.Roster.Committee
	}
	c.Kill()
	b.Restart()
	b.log.env.Roster = func() *roster.Roster { return stale }
	if s.commit(3); a.term != term {
		t.Fatalf("term %d ended", term)
	}
}

func TestTwoLiarsCannotMakeAMandate(t *testing.T) {
	s, a, b, _ := settled(t)
	forged := &fence.Mandate{Claim: a.log.Claim(), Grants: slices.Clone(a.log.leading.mandate.Grants)}
	for i := range forged.Grants[2:] {
		forged.Grants[i].Signature[0] ^= 1
	}
	b.Restart()
	if b.log.authorised(a.log.self, &Signal{Type: pb.MsgHeartbeat, Term: a.term, Mandate: forged}) {
		t.Fatalf("two grants were enough\n%s", s.describe())
	}
}

func TestRetiredKeysDoNotCountAmongAMandatesThreeGrants(t *testing.T) {
	s, a, b, _ := settled(t)
	forged, later := &fence.Mandate{Claim: a.log.Claim(), Grants: slices.Clone(a.log.leading.mandate.Grants)}, s.Roster.Next()
	for i := range forged.Grants[3:] {
		forged.Grants[i].Signature[0] ^= 1
	}
	seat := slices.IndexFunc(later.Nodes, func(n roster.Node) bool { return n.Name == roster.CertifierName(int(forged.Grants[2].Seat)) })
	retired := &later.Nodes[seat]
	retired.Key, retired.FormerKeys = make([]byte, len(retired.Key)), append(retired.FormerKeys, retired.Key)
	b.Restart()
	b.log.env.Roster = func() *roster.Roster { return later }
	if b.log.authorised(a.log.self, &Signal{Type: pb.MsgHeartbeat, Term: a.term, Mandate: forged}) {
		t.Fatalf("two liars and a retired key were enough\n%s", s.describe())
	}
}
