package main

import "keelstone.example/keelstone/test/sim"

const (
	licenceFile = "internal/consensus/attest/licence.go"
	crewFile    = "internal/certifier/crew/crew.go"
	licenceTest = "TestACheckerCountsOnlyWithinItsSeatsLicence"
)

var checkerBugs = []bug{
	// What a voter takes as a seat's word.
	plant("licence-not-verified", verifyFile, "		b.addLicence(from, licence)\n", "").in(sim.ForgedLicences),
	plant("licence-never-runs-out", "internal/cluster/wire/licence.go", `return round <= l.Until`, `return true`).in(sim.ForgedLicences),
	plant("licence-range-cut-short", "internal/cluster/wire/licence.go",
		"subtree <= int(last); subtree++ {\n		if", "subtree < int(last); subtree++ {\n		if").in(sim.ForgedLicences),
	plant("checkers-counted-for-seats", verifyFile, `vote.Signer <= e.Votes[i-1].Signer`, `vote.Signer < e.Votes[i-1].Signer`,
		verifyFile, `licensed != len(e.Licences)`, `false`).in(sim.ForgedLicences),
	plant("licence-without-key", licenceFile, `statement = append(statement, l.Key[:]...)`, ``).in(sim.ForgedLicences),
	plant("licence-without-range", licenceFile, `statement = append(statement, l.Subtrees[:]...)`, ``).in(sim.ForgedLicences),
	plant("licence-without-end", licenceFile, `binary.BigEndian.AppendUint64(statement, l.Until)`, `statement`).in(sim.ForgedLicences),
	plant("licence-without-epoch", licenceFile, `statement = binary.BigEndian.AppendUint32(statement, epoch)`, ``).in(sim.ForgedLicences),
	plant("licence-without-network", licenceFile, `append([]byte(licenceDomain), network[:]...)`, `[]byte(licenceDomain)`).
		by("internal/consensus/attest", licenceTest),
	plant("unused-licences-taken", verifyFile, `licensed != len(e.Licences)`, `false`).
		by("internal/sequencer", "TestAnOfferPaddedWithLicencesHoldsUpNoOtherShard"),

	// Whom a voter licenses.
	plant("roster-approves-checkers", crewFile, "		if !ok {\n			continue\n		}\n", "		_ = ok\n").in(sim.Checkers),
	plant("reported-key-licensed", crewFile, `if message.Key == m.key {`, "if m.key = message.Key; true {",
		crewFile, `m == nil || m.key != key`, `m == nil`).in(sim.Checkers),
	plant("licence-dated-by-the-sequencer", "internal/certifier/crew/licences.go", `brief.Certified+rounds`, `max(brief.Certified, brief.Settled)+rounds`).in(sim.ForgedLicences),
	plant("approvals-unsigned", "internal/cluster/config/checkers.go", `err == nil && !f.PublicKey.Verify(`, `false && !f.PublicKey.Verify(`).
		by("internal/cluster/config", "TestOnlyTheCertifiersOwnSignatureApprovesAChecker"),

	// Standing in for a checker. In a run, leaders' complaints make up for the first of these.
	plant("dead-checker-keeps-its-shards", "internal/certifier/crew/share.go", `fittest(c.members, now)`, `c.members`).
		by("internal/certifier/crew", "TestOnlyADeadCheckersShardsMoveAndTheyComeBack"),
	plant("slow-checker-keeps-its-shards", "internal/shard/propose/routes.go", `route.lag > mostLag`, `false`).in(sim.SickCheckers),
	plant("voter-stands-in-for-its-checkers", crewFile, "	if c.Empty() {\n		answer", "	if p.checker == nil {\n		answer").in(sim.Checkers),
}
