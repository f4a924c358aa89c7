# A lagging gateway made a true voucher counterfeit

**Found by** a model's review, [a stranger builds a till](../reviews/a-stranger-builds-a-till.md).

**How it showed.** A till whose client has a maximum age got an *unspent* from before a deal, and declined good money. `Export` packed such proofs too.

**Cause.** An undecided deal was called counterfeit.

**Fix.** Before that verdict the library asks again, for an answer that certifiers confirm (`ProveOptions.Confirmed`). If it gets none, the error is `ErrUnsettled`.

**Test.** `aLaggingMirrorMakesNoVoucherCounterfeit`, which failed before, and its TypeScript twin.

**Cost.** A false voucher costs a second call.

**Not chosen.** If every undecided deal were *unsettled*, a till would retry for ever on an invented deal with a distant last round.
