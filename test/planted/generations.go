package main

import "keelstone.example/keelstone/test/sim"

const (
	fenceFolder    = "internal/consensus/fence"
	seatFolder     = "internal/certifier"
	membershipFile = seatFolder + "/membership.go"
	rejoinFile     = seatFolder + "/rejoin.go"
	promiseFile    = seatFolder + "/promise.go"
	voterFile      = "internal/consensus/ballot/voter.go"
	sinceCaughtUp  = "TestAnAnswerDoesNotCountWithThoseOfPeersThatItsSeatHasSinceCaughtUpFrom"
	whoBriefs      = "TestOnlyAnIntactPeerThatHasInstalledItsAdmissionBriefsANewcomer"
)

func (b bug) bySeat(test string) bug { return b.by(seatFolder, test) }

// These bugs let a quorum count an answer that its seat has forgotten. Their names start with the rule of
// journal/certified-rosters.md that each takes away.
func init() {
	// Either edit alone is harmless: the tally would not try such a quorum, or its signatures would not verify.
	mixGenerations := []string{
		fenceFolder + "/generations.go", `g[seat] == generation && `, ``,
		fenceFolder + "/proof.go", `tip.Link[:]...), generation)`, `tip.Link[:]...), 0)`,
	}
	bugs = append(bugs,
		plant("g1-restored-number-is-used", membershipFile, `if !standing.Intact() {`, `if !standing.Intact() && stored.Since == 0 {`).
			bySeat("TestARestoredSeatSignsNothingUntilTheChainHasAdmittedItAfresh"),
		plant("g1-wiped-seat-signs-at-once", membershipFile, `if !standing.Intact() {`, `if false {`).in(sim.LostRecords),
		plant("g1-restored-seat-revives-old-replicas", membershipFile, `if !standing.Intact() {`, `if false {`).in(sim.GivenUpReplicas),
		plant("g1-restored-seats-undo-a-split", membershipFile, `if !standing.Intact() {`, `if false {`).
			by("internal/shard", "TestASplitThatOnlyFiveSeatsKnowOfIsQuickAndOutlastsThreeRestores"),
		plant("g1-displaced-seat-never-returns", rejoinFile, `if c.seat.displaced() &&`, `if false &&`).bySeat("TestASnapshotFromBeforeItsSeatChangedHandsJoinsAfresh"),
		plant("g1-lost-roster-votes-go-unnoticed", seatFolder+"/stored.go", `state.Seat != nil &&`, `false &&`).bySeat("TestACertifierThatHasLostItsVotesOnTheRosterHasLostState"),

		plant("g2-forgotten-note-counts", mixGenerations...).in(sim.ForgottenNotes),
		plant("g2-forgotten-note-is-accepted", mixGenerations...).
			by("internal/consensus/shardlog", "TestAnAcceptedEntryOutlastsAWipedSeatAndARestoredFollower"),
		plant("g2-forgotten-grant-counts", fenceFolder+"/candidacy.go", `seats := c.generations.`, `seats := new(Generations).`).by(fenceFolder, sinceCaughtUp),
		plant("g2-grant-names-no-generation", fenceFolder+"/signed.go", `AppendUint64(b, generation)`, `AppendUint64(b, 0)`).
			by(fenceFolder, "TestAMandateVerifiesOnlyInTheGenerationOfItsGrants"),
		plant("g2-vote-names-no-generation", "internal/consensus/ballot/statement.go", `if e.generation == 0 {`, `if true {`).
			by("internal/consensus/ballot", "TestVotesOfTwoGenerationsMakeNoQuorum"),
		plant("g2-ballot-spans-generations", voterFile, `v.State.Promised() == Promise{b, v.Epoch.generation}`, `v.State.Promise == b`).
			by("internal/consensus/ballot", "TestABallotBelongsToOneGeneration"),
		plant("g2-forgotten-suspension-counts", "internal/ops/recovery/newlog/look.go", `!l.survey.oneGeneration(seats)`, `!seats.Quorum()`).
			by("internal/ops/recovery/newlog", "TestASuspensionThatItsSeatMayHaveForgottenDoesNotCount"),
		plant("g2-new-generation-drops-the-rounds", sequencerFolder+"/generation.go", `s.openAfter(a)`, `s.open()`).
			by(sequencerFolder, "TestANewGenerationFailsNoAttemptAndDropsNoRound"),

		plant("g3-seat-signs-in-an-older-generation", promiseFile, `c.voter.Epoch.In(generation)`, `c.voter.Epoch.In(open.Generation)`,
			promiseFile, `open.Generation != generation`, `open.Generation > generation`).in(sim.ForgottenLocks),
		plant("g3-replaced-process-goes-on", membershipFile, ` && entry.Lists(m.self.Index, m.self.Key, m.held.Incarnation)`, ``).
			bySeat("TestAProcessThatHasBeenReplacedSignsNothingAndBriefsNobody"),
		plant("g3-old-entry-beside-intact-data", membershipFile, `!m.newcomer && entry.Generation() >= m.held.Generation`, `!m.newcomer`).
			bySeat("TestAnOldEntryBesideIntactDataSignsNothing"),

		plant("g4-four-briefings-do", membershipFile, `m.admitted() && m.briefed.Quorum()`, `m.admitted() && m.briefed.Len() >= 4`).
			bySeat("TestAWipedSeatSignsNothingUntilFiveIntactPeersHaveBriefedIt"),
		plant("g4-doubtful-peer-briefs", rejoinFile, `c.seat.intact() && number`, `number`).bySeat(whoBriefs),
		plant("g4-peer-briefs-before-it-installs", rejoinFile, `holder.Number == number`, `holder.Key.Usable()`).bySeat(whoBriefs),
		plant("g4-tails-stand-in-for-a-fifth-peer", doubtFile, "if r.LacksPeers() {\n\t\treturn false", "if false {\n\t\treturn false").
			by(fenceFolder, "TestARegistryInDoubtServesNoShardWithoutItsOperatorsWord"),

		plant("g5-lock-is-left-out", seatFolder+"/lock.go", `out, err := c.voter.Adopt(lock)`, `out, err := c.voter.Adopt(nil)`,
			rejoinFile, ` && state.Rank().Compare(m.Lock.Rank()) >= 0`, ``).bySeat("TestANewcomerTakesTheLockOfOnePeerWhoeverEndorsedIt"),
		plant("g5-mark-is-left-out", count, `c.registry.Merge(from.Index, m.Fence)`, `true`).
			by("internal/consensus/shardlog", "TestAnAcceptedEntryOutlastsAWipedSeatAndItsLeadersMove"),
		plant("g5-promise-is-left-out", rejoinFile, `state.Promised().Compare(m.Promise) >= 0 && `, ``).
			bySeat("TestANewcomerCountsNoPeerWhoseLockOrPromiseItCannotTake"),
		plant("g5-tie-stays-open", "internal/consensus/ballot/statement.go", `cmp.Compare(other.Generation, p.Generation)`, `cmp.Compare(p.Generation, other.Generation)`).
			bySeat("TestANewcomerSignsForNeitherOfTwoPromisesWithOneNumber"),
		plant("g5-suspension-is-left-out", rejoinFile, `!holdsSuspension {`, `!holdsSuspension && false {`).bySeat("TestAWipedSeatCountsNoPeerWhoseSuspensionItLacks"),

		plant("g6-intact-before-the-sync", rejoinFile, `return stored && `, `return (stored || true) && `).bySeat("TestAllThatANewcomerTookIsOnItsDiskBeforeItIsCalledIntact"),
		plant("g6-intact-on-hearsay", rejoinFile, ` && c.registry.Recovered()`, ``).bySeat("TestAWipedSeatIsNotIntactWhileAMarkIsOnlyHearsay"),

		plant("resumed-seat-confirms-at-once", pollFile, ` && !c.seat.restsOnTheWord()`, ``).bySeat("TestTheOperatorsWordLetsAWipedSeatConfirmNothing"),
		plant("resumed-seat-is-shut-out-by-its-own-request", rejoinFile, `c.seat.succeedItself()`, `false`).bySeat("TestAResumedSeatKeepsItsSeatIfItsAdmissionIsChosenAfterAll"),
		plant("seat-asks-too-soon-and-is-resumed", rejoinFile, `!c.seat.holder().Vacant() || `, ``).
			bySeat("TestASeatThatGoesOnUnadmittedLeavesLiarsNoRequestToShutItOutWith"),
		plant("one-liar-spreads-a-doubt", rejoinFile, `< doubtersWait`, `< 0`).bySeat("TestOneLiarPutsNoShardInDoubtBesideFiveSoundPeers"),
		plant("pace-keeps-the-rounds-paused", chainJudgeFile, `!s.process.Stalled(s.generationAt)`, `true`).bySeat("TestThePaceHoldsNoNewcomerBackWhileRoundsArePaused"),
		plant("tail-outlasts-its-process", doubtFile, `own && tail.Process != c.Nonce || `, ``).
			by(fenceFolder, "TestARegistryInDoubtCountsNoTailFromBeforeAReplicasRestart"),
	)
}
