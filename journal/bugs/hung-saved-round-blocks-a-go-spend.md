# A record that hangs keeps Go's client from starting

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** Opening the files of a wallet's record hangs, as on a dead share. `keelstone spend --timeout 5s` has printed nothing after 30 s, and the spend is not sent.

**Cause.** `restore` in `client/saved.go` waits for `LoadRound` with no limit. Other uses of the store have `recordWait`.

**Test.** `TestOpenASavedRoundThatHangsHoldsNoClientUp`, in `client`, is expected to fail.
