package main

import "keelstone.example/keelstone/test/sim"

// These bugs shut a sound seat out of the chain, or keep a wiped one from getting back in.
func init() {
	const oldRequest, slowDisks = "TestAnOldRequestForAdmissionShutsOutNoSeat", "TestASeatRejoinsBesideTwoSlowDisks"
	const notReady = "TestASeatIsNotReadyUntilItCanBriefOthers"
	bugs = append(bugs,
		plant("chain-leader-proposes-an-old-admission", chainSeatFile, `s.prepare(p, c, s.judgeProposal)`, `s.prepare(p, c, s.judge)`).in(sim.OldAdmissions),
		plant("chain-admission-never-lapses", seatsPackage+"/pool.go", ` || now-p.heardAt[seat] >= askingLasts`, ``).by(seatsPackage, oldRequest),
		plant("chain-ballot-ignores-slow-disks", seatsPackage+"/turns.go", `d + 2*min(promising, believed)`, `d`).by(seatsPackage, slowDisks),

		plant("made-up-rival-counts", hearsayFile, `c == r.known(c.Shard).Claim || !roster.Forged`, `true || !roster.Forged`).
			bySeat("TestALiarsMadeUpRivalKeepsNoSeatFromBecomingIntact"),
		plant("dead-shards-last-word-stays-hearsay", rejoinFile, `c.registry.Adopt(m.Fence, m.Acks)`, ``).in(sim.LastWords),
		plant("unacknowledged-mark-is-adopted", fenceFolder+"/adopt.go", `[]*Note{note}) != nil`, `nil) == nil`).bySeat(notReady),
		plant("seat-is-ready-before-it-is-intact", membershipFile, `m.member() && !m.excused && !m.standing.Intact()`, `false`).bySeat(notReady),
	)
}
