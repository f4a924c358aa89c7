# A seller or a former holder could freeze a voucher for good

**Found by** the tester of tickets and resales (a model), on real processes, in Go and TypeScript.

**How it showed.** A stranger put states in a deal whose proofs of *unspent* show another leaf. Gateways ration those. A buyer's money stayed locked, a sold ticket could be neither used nor exported, and one report stopped a whole `Tally`.

**Cause.** The library asked for every leg in one bundle, and began afresh after each refusal. The gateway charged for a bundle's proofs one by one, and then refused it.

**Fix.** The gateway charges for all or none, and says `invalid_argument` if a bundle can never fit. The library asks for the wallet's own legs, and then for others one by one until one decides (`inquiry.go`). It passes over a refused leg, waits only if no other will do, and keeps what it has proved for the next call. A report that cannot be checked is `Refused` with `ErrUnsettled`, unless no gateway answers at all.

**Test.** `TestARefusedBundleTakesNothingFromTheRation`; `TestEveryCallEndsWithinItsToken` and `TestAReportThatCannotBeCheckedFailsAlone` in `voucher/limits_test.go`, and the like in `voucher-limits.test.ts`. All failed before.

**Cost.** A stranger can still add one rationed proof for each aborted deal in a history: 2.6 s at a token's default rate, and 128 s at a phone's, after the first eight. A refused bundle still counts against the rate, as the shards did its work. An export may have more than four bundles, which an earlier release refuses to read.

**Not chosen.** `LookupAll` opens a stream for each call, and a device has two. Keeping exports to four bundles would leave a history with over 32 rationed proofs unable to be restated.
