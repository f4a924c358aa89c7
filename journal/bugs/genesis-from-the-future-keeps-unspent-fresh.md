# A fast clock at `init` keeps an old *unspent* fresh

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** `init` runs on a clock that is an hour fast, and all other clocks are right. Every round of that hour has the genesis's date. `verify` takes a 40 s old *unspent* of a spent state, and `lookup --max-age 5s` takes one from a mirror that is 20 s behind.

**Cause.** The genesis has the operator's time. The sequencer's `date` and the certifier's `judge` never go below the parent's date, and `Freshness.check` and the mirror take a future date as fresh.

**Test.** `TestOpenAGenesisFromTheFutureDatesNoRoundAhead`, in `internal/certifier`, is expected to fail. It shows the vote for such a round. A fix in the verifiers alone would need another test.
