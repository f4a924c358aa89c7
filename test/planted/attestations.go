package main

import "keelstone.example/keelstone/test/sim"

const (
	attestFile = "internal/consensus/attest/attest.go"
	verifyFile = "internal/consensus/attest/verify.go"
	offersFile = "internal/sequencer/offers.go"
	voterTest  = "TestAChangeWithoutFiveAttestationsOfItGetsNoVote"
)

// unfooted makes a bug that leaves a field out of an offer's footing.
func unfooted(field, blank string) bug {
	return plant("footing-without-"+field, offersFile, `return footingOf(o) == f })`, `g := footingOf(o); `+blank+`; return g == f })`).
		by("internal/sequencer", "TestAnOfferIsTakenOnlyOnItsOwnFooting")
}

var attestationBugs = []bug{
	// Evidence.
	plant("four-attestations-suffice",
		verifyFile, `len(e.Votes) < proof.Quorum {`, `len(e.Votes) < proof.Quorum-1 {`).in(sim.Forgeries),
	plant("leaf-count-unchecked", attestFile, `if leaves != h.Leaves {`, `if false {`).in(sim.Forgeries),
	plant("checker-takes-unsigned-spends",
		"internal/certifier/check/slices.go", ` || !e.valid[slot]`, ``).by("internal/certifier/check", "TestDishonestSlicesAreNotAttested"),
	plant("statement-without-round", attestFile, `m = binary.BigEndian.AppendUint64(m, f.Round)`, ``).in(sim.Forgeries),
	plant("statement-without-before", attestFile, `m = append(m, f.Before[:]...)`, ``).in(sim.Forgeries),
	plant("statement-without-after", attestFile, `m = append(m, f.After[:]...)`, ``).in(sim.Forgeries),
	plant("statement-without-count", attestFile, `binary.BigEndian.AppendUint64(m, f.Added)`, `m`).in(sim.Forgeries),

	// A run has one network. A fact stays true in another epoch or under another shard's name,
	// and its roots give its range away. So no run is harmed by these.
	plant("statement-without-network", attestFile, `append([]byte(domain), network[:]...)`, `[]byte(domain)`).by("internal/certifier", voterTest),
	plant("statement-without-epoch", attestFile, `m = binary.BigEndian.AppendUint32(m, epoch)`, ``).by("internal/certifier", voterTest),
	plant("statement-without-shard", attestFile, `m = binary.BigEndian.AppendUint16(m, f.Shard)`, ``).by("internal/certifier", voterTest),
	plant("statement-without-range", attestFile, `m = append(m, f.First, f.Last)`, ``).by("internal/certifier", voterTest),

	// Offers. In a run the other fields nearly always differ too.
	unfooted("round", `g.round = f.round`),
	unfooted("range", `g.first, g.last = f.first, f.last`),
	unfooted("parent", `g.parent = f.parent`),
	unfooted("roots", `g.before = f.before`),

	// Drafts of the design that failed. Most need more load than a run has.
	plant("no-round-of-idle-shards",
		"internal/sequencer/gather.go", "if o != nil {\n\t\t\toffered++", "if o != nil && o.Added > 0 {\n\t\t\toffered++").
		by("internal/sequencer", "TestRoundsGoOnWhenTheOnlyBusyShardDies"),
	plant("late-offer-taken-in-the-next-round",
		offersFile, `return footingOf(o) == f })`, `g := footingOf(o); g.round = f.round; return g == f })`,
		offersFile, `o.Round < open || `, ``).by("internal/sequencer", "TestALateOfferIsNotTakenInTheNextRound"),
	plant("window-opened-by-unverified-attestations",
		"internal/shard/propose/slice.go", `	flight *flow.Flight //`, "	heard uint8\n	flight *flow.Flight //",
		"internal/shard/propose/slice.go", `"slices"`, `"math/bits"; "slices"`,
		"internal/shard/propose/slice.go", "	st := s.steps[m.Step]\n", `	st := s.steps[m.Step]
	if st.heard |= 1 << seat; bits.OnesCount8(st.heard) >= 5 && st.flight != nil {
		s.p.flow.Land(st.flight, s.p.env.Elapsed())
		st.flight = nil
	}
`).by("internal/shard", "TestLiarsCannotHideASlowCertifierFromTheWindow"),
	plant("slow-disk-and-distance-unmeasured",
		"internal/shard/lead.go", `Delay: toSync + toReach,`, `Delay: 0 * (toSync + toReach),`).by("internal/shard", "TestASickLeaderCostsNobodyTheirSpend"),
	plant("rests-keep-a-sick-leader",
		"internal/shard/lead/policy.go", `f.Cost+by < certain ||`, `f.Cost+by < 0*certain ||`).by("internal/shard/lead", "TestALeaderThatSickensAfterAFloodYieldsThoughAllRest"),
}
