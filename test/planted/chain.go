package main

import "keelstone.example/keelstone/test/sim"

const (
	rosterPackage, seatsPackage = "internal/cluster/roster", "internal/consensus/rosters"

	requestsFile, chainProofFile    = rosterPackage + "/requests.go", rosterPackage + "/chain.go"
	chainVoterFile, chainSeatFile   = seatsPackage + "/voter.go", seatsPackage + "/seat.go"
	chainSignFile                   = seatsPackage + "/sign.go"
	chainJudgeFile, permissionsFile = seatsPackage + "/judge.go", "internal/node/judge.go"
)

// Each takes out one rule of the chain of rosters. journal/certified-rosters.md names them C2 to C8.
func init() {
	const follows, prepares = "TestWhatMayFollowAnEntry", "TestWhatAVoterPrepares"
	const permits, storm = "TestWhatACertifiersOperatorMustApprove", "TestAStorm"
	bugs = append(bugs,
		plant("chain-admission-replaces-anyone", requestsFile, ` || h.Since != a.Replaces`, ``).by(rosterPackage, follows),
		plant("chain-admission-unsigned", requestsFile, `!h.Key.Verify(a.statement(network), a.Signature)`, `false`).by(rosterPackage, follows),
		plant("chain-change-replaces-any-roster", requestsFile, `c.Replaces != e.Roster`, `false`).by(rosterPackage, follows),
		plant("chain-replaces-two-keys", requestsFile, `e.Link && !oneKeyApart(e.Committee(), voters)`, `false`).by(rosterPackage, follows),
		plant("chain-leaves-three-seats-vacant", requestsFile, `Vacancies() > maxVacancies`, `Vacancies() > maxVacancies+1`).by(rosterPackage, follows),
		plant("chain-rotation-replaces-any-key", requestsFile, `r.Replaces != now.Entry().Operator || `, ``).by(rosterPackage, follows),
		plant("chain-thief-appoints-a-certifier", permissionsFile, `committee != p.approved && committee != p.sitting`, `committee != committee`).by("internal/node", permits),
		plant("chain-thief-moves-a-certifier", permissionsFile, `!slices.Contains(p.moves, n.Move())`, `false`).by("internal/node", permits),
		plant("chain-old-file-approves-a-stolen-key", permissionsFile, ` || !slices.Contains(p.trust.FormerKeys, was.Operator)`, ``).by("internal/node", permits),
		plant("chain-begins-with-an-unapproved-key", requestsFile, `e.Seats[seat].Key = key`, `_, _ = seat, key`).
			by(seatsPackage, "TestTheFirstEntryGivesAnUnapprovedNewcomerNoVote"),
		plant("chain-seat-votes-on-its-own-seat", chainJudgeFile, `err = errOwnSeat`, `_ = errOwnSeat`).by(seatsPackage, "TestASeatHasNoSayInItsOwnReplacement"),

		plant("chain-locks-ignored", chainVoterFile, `earlier == nil && highest == 0:`, `earlier == nil:`).by(seatsPackage, prepares),
		plant("chain-status-hides-its-lock", chainSignFile, `Locked: s.lockedIn()`, `Locked: 0`).by(seatsPackage, storm),
		plant("chain-prepares-below-its-promise", chainVoterFile, `case p.Ballot < v.Promise:`, `case false:`).by(seatsPackage, storm),
		plant("chain-prepares-twice-in-a-ballot", chainVoterFile, `p.Ballot <= v.Prepared.Ballot`, `p.Ballot < v.Prepared.Ballot`).
			by(seatsPackage, "TestAVoterPreparesOneEntryInABallot"),
		plant("chain-lower-lock-will-do", chainVoterFile, `earlier.Ballot < highest || `, ``).by(seatsPackage, prepares),
		plant("chain-old-statuses-will-do", chainVoterFile, `s.Ballot != p.Ballot || `, ``).by(seatsPackage, prepares),
		plant("chain-locks-below-its-promise", chainVoterFile, `if p.Ballot < v.Promise || `, `if `).by(seatsPackage, "TestAVoterLocksNothingBelowItsPromise"),
		plant("chain-commits-on-prepare-votes", chainSignFile, `s.tally.locks.quorum()`, `s.tally.prepares.quorum()`).by(seatsPackage, storm),
		plant("chain-votes-before-the-sync", seatsPackage+"/file.go", `f.busy, f.waiting = true, nil`, `f.busy, f.waiting, f.synced = true, nil, &s`).
			by(seatsPackage, "TestASeatSignsOnlyWhatItHasSynced"),
		plant("chain-votes-forgotten-at-a-start", chainSeatFile, `loop.NewSpacer(answerEvery), *f.synced`, `loop.NewSpacer(answerEvery), state{}`).by(seatsPackage, storm),

		plant("chain-wiped-seat-votes", chainSeatFile, `return member && s.view`, `return (member || true) && s.view`).by(seatsPackage, storm),
		plant("chain-unlisted-incarnation-votes", rosterPackage+"/entry.go", ` && h.Incarnation == in`, ``).by(seatsPackage, "TestAReplacedIncarnationSignsNothingMore"),
		plant("chain-votes-again-at-a-passed-height", chainSeatFile, ` && s.Height == s.height() && `, ` && `).
			by(seatsPackage, "TestASeatDoesNotVoteAgainAtAHeightThatItHasPassed"),
		plant("chain-installed-by-a-wiped-seat", chainSignFile, `if !s.listed() {`, `if false {`).by(seatsPackage, storm),

		plant("chain-counts-on-any-votes", chainProofFile, `if c.Counts() && (`, `if false && (`).by(rosterPackage, "TestAFalseChainIsRefused"),
		plant("chain-vacant-seat-counts", chainProofFile, `return e.Seats[v.Seat].Vacant()`, `return false`).by(rosterPackage, "TestAVacantSeatDoesNotMakeAnEntryCount"),
		plant("chain-of-strangers-is-taken", chainProofFile, `!slices.ContainsFunc(c.Links, near)`, `!slices.ContainsFunc(append(c.Links, c.Newest), near)`).
			by(rosterPackage, "TestAChainOfStrangersKeysIsRefused"),
		plant("chain-obeyed-before-it-counts", "internal/cluster/config/chain.go", `!c.Counts() && f.Self()`, `false && f.Self()`).
			by("internal/cluster/config", "TestOnlyACertifierTakesAnEntryThatDoesNotCount"),
		plant("chain-cold-start-passes-over-an-entry", "internal/ops/rollback/gate.go", `if g.installsFirst(from, m) {`, `if false {`).
			by("internal/ops/rollback", "TestAColdStartTakesALaterEntryFirst"),
		plant("chain-founded-on-an-old-roster", "internal/ops/rollback/entries.go", `a.Unchained > own`, `false`).
			by("internal/ops/rollback", "TestSeatsWithNoEntryWaitForAReplicasLaterRoster"),
		plant("chain-entry-cannot-count-during-the-wait", "internal/ops/rollback/gate.go", `g.waiter.Tick()`, ``).in(sim.CutChanges),
		plant("chain-copy-signs-while-it-waits", "internal/ops/rollback/entries.go", `if !g.whole() {`, `if false {`).
			by("internal/ops/rollback", "TestSeatsOnCopiesDoNotMakeAnEntryCount"),
		plant("chain-snapshot-votes-while-it-waits", "internal/ops/rollback/entries.go", `g.cfg.NotRebooted && `, ``).
			by("internal/ops/rollback", "TestOnlyASeatThatASwitchHasStrandedVotesInTheChainWhileItWaits"),

		plant("chain-two-liars-open-ballots", seatsPackage+"/turns.go", `votes.reachedBy(oneHonest)`, `votes.reachedBy(oneHonest - 1)`).by(seatsPackage, "TestTwoLiarsOpenNoBallot"),
		plant("chain-one-seat-leads-first", seatsPackage+"/messages.go", `e.height()%roster.Seats + `, ``).by(seatsPackage, "TestNoSeatLeadsTheFirstBallotOfEveryHeight"),
		plant("chain-first-entry-takes-a-later-keys-vote", chainSeatFile, `voters[v.Seat] != s.key(v.Seat)`, `voters[v.Seat] != voters[v.Seat]`).
			by(seatsPackage, "TestTheFirstEntryIsChosenThoughAHandoverComesBetweenItsVotes"),
		plant("chain-admissions-unpaced", chainJudgeFile, `if p[seat]-at > `, `if false && p[seat]-at > `).by(seatsPackage, "TestAdmissionsArePaced"),
	)
}
