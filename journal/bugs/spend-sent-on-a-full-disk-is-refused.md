# A spend that was sent on a full disk is later called refused

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A wallet's disk is full during `keelstone spend`, whose request is held up on its way. With room again, the same command runs while rounds are paused, and says *refused*. Rounds resume, and the first request is certified.

**Cause.** `settle` and `leave` in `client/sent.go` drop the error of `Add` unless that very request is refused, so a later run takes the record for complete. `keep` in TypeScript's `client/record.ts` does the same.

**Test.** `TestOpenASpendSentOnAFullDiskIsNotLaterCalledRefused`, in `client`, is expected to fail. TypeScript has none.
