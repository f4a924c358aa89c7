# A record that hangs keeps Go's client from starting

**Found by** a tester (a model), on real processes.

**How it showed.** Opening the files of a wallet's record hangs, as on a dead share. `keelstone spend --timeout 5s` has printed nothing after 30 s, and the spend is not sent.

**Cause.** `restore` in `client/saved.go` waits for `LoadRound` with no limit. Other uses of the store have `recordWait`.

**Fix.** The read has the same 2 s as the others, and as TypeScript's.

**Test.** `TestASavedRoundThatHangsHoldsNoClientUp`, which failed without it.

**Cost.** A client whose store takes longer starts with no held round, as one whose store fails always did.

**Reversed.** That cost was a wrong answer. A call now [waits for the read within its timeout](../waiting-for-the-saved-round.md), and then ends with nothing sent.
