# A restated voucher never reached the backup or a second device

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** A restored till had the long history again, and could not redeem.

**Cause.** Both histories had one name, and only missing names were copied or read.

**Fix.** The name ends with the history's length. A longer one is deleted only after the shorter has been written to the same store. The order is read from the names, so two devices cannot each delete the other's.

**Test.** `aRestatementReachesEveryCopy` in `voucher/sync_test.go`, and the like in `voucher-devices.test.ts`. All failed before.

**Cost.** Three digits in some names. `Sync` renames old records.
