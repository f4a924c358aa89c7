# `export` listed the imported states in every early period

**Found by** the archive's tester, a model.

**How it showed.** Three periods in a row, two of them years before the network, listed 310 leaves, of which 110 differed.

**Cause.** Any date before round 1 is round 0, and an export from round 0 includes the genesis.

**Fix.** A period from a date that ends before round 1 is empty. So the one period that has round 1 has the imported states. `--from 0` is as before.

**Test.** `TestOnlyOnePeriodListsTheImportedStates`.

**Cost.** None.
