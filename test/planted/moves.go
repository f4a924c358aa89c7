package main

import "keelstone.example/keelstone/test/sim"

const (
	tenureFile    = "internal/certifier/tenure/tenure.go"
	seatRelayFile = "internal/certifier/tenure/relay.go"
)

func (b bug) byTenure(test string) bug { return b.by("internal/certifier/tenure", test) }

// moveBugs let two instances of one certifier sign, or none.
var moveBugs = []bug{
	plant("old-instance-votes-without-a-lease", "internal/certifier/certifier.go", `c.seat.member() && c.tenure.Held()`, `c.seat.member()`).in(sim.MovedSeats),
	plant("old-instance-marks-without-a-lease", "internal/certifier/certifier.go", `c.tenure.Held() && c.registry`, `c.registry`).in(sim.MovedSeats),
	plant("lease-on-three-grants", tenureFile, `grantsNeeded = proof.Quorum - 1`, `grantsNeeded = proof.Quorum - 2`).in(sim.MovedSeats),
	plant("admitted-before-the-old-lease-ends", tenureFile, ` && now-last.earlierAt >= Lapse`, ``).in(sim.MovedSeats),
	plant("admitted-by-four", tenureFile, `t.admissions() >= proof.Quorum`, `t.admissions() >= grantsNeeded`).
		byTenure("TestANewInstanceSignsOnlyWithFiveApprovalsAndOnceTheOldHasStopped"),
	plant("new-instances-admit-each-other", tenureFile, `t.admitted && isApproved`, `isApproved`).byTenure("TestTwoNewInstancesDoNotAdmitEachOther"),
	plant("grants-look-only-at-the-askers-seat", tenureFile, ` || lacksAMove(m.Instances, mine)`, ``).
		byTenure("TestOldInstancesOfTwoMovesDoNotKeepEachOtherSigning"),
	plant("restored-approver-grants-at-once", tenureFile, `t.cfg.Member != nil && !t.cfg.Member() || `, ``).in(sim.RestoredApprovers),
	plant("admissions-never-lapse", tenureFile, `g.Admits && g.Sent.Within(Lease, now)`, `g.Admits && g.Sent.Within(time.Hour, now)`).
		byTenure("TestAnAdmissionThatItsGiverMayHaveForgottenLapses"),
	plant("candidates-relay-no-grants", "internal/sequencer/candidate.go", `from.Name == m.From &&`, `false &&`).in(sim.PartedSeats),
	plant("relayed-grant-serves-any-seat", seatRelayFile, `[]roster.Move{from, to}`, `[]roster.Move{from}`).
		byTenure("TestARelayedGrantCountsOnlyWhereAConnectionWould"),
	plant("relayed-grant-of-any-instance", seatRelayFile, `end.Key, end.Instance)`, `end.Key, 0)`).
		byTenure("TestARelayedGrantCountsOnlyWhereAConnectionWould"),
}
