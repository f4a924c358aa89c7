package main

func init() { bugs = append(bugs, unsavedEvidenceBugs...) }

var unsavedEvidenceBugs = []bug{
	plant("evidence-read-back-unsynced", stashFile, `errors.Join(f.Sync(), files.SyncDir(stashFolder))`, `error(nil)`).
		by("internal/certifier/check", "TestAbsenceProofsThatAKillLeftUnsyncedAreSyncedBeforeTheyAreAnsweredFor"),
	plant("witness-from-a-far-round-taken", "internal/certifier/check/slices.go", ` || !c.stash.inReach(m.Round)`, ``).
		by("internal/certifier/check", "TestASeatThatIsFarBehindAnswersForNoWitnessUntilItHasStoredIt"),
}
