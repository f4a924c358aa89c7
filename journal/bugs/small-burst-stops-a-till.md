# A till with a small burst could neither collect nor sync

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** With `--rate 20`, each `Collect` of a payment that rested on 42 spends gave `ErrUnsettled`.

**Cause.** The library always asked for 64 states at once.

**Fix.** It asks for half as many after each refusal, and goes on for as long as it makes progress.

**Test.** `aSmallBurstStopsNothing` in `voucher/limits_test.go`, and the like in `voucher-limits.test.ts`. All failed before.

**Cost.** A refused call or two before each large check. In TypeScript, `prove` now gives such a refusal as `"invalid"`.
