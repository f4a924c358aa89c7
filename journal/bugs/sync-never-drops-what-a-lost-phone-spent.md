# Sync never dropped what a lost phone had spent

**Found by** the clients' tester (a model), on real processes, in Go and TypeScript.

**How it showed.** A phone paid 100 of 200 and was lost before its backup. A tablet kept 200 until it restarted.

**Cause.** A voucher was looked up only if it was new or missing from a store. That took a listing for a proof of *unspent*.

**Fix.** Each `Sync` looks every voucher up, those that have waited longest first. The set of doubted vouchers is gone.

**Test.** `whatALostPhoneSpentIsDropped`, and the seeded devices test in both languages.

**Cost.** One request of the token's rate for each voucher in each `Sync`, where a quiet wallet made none, in bundles of up to 64. It takes no quota. A phone earns 120 a minute, and a till with `--rate 20` earns 1,200. With more vouchers than that a `Sync` takes over a minute, and payments share the rate with it. The gateway sees the wallet's states at every `Sync`, and not only at the first.

**What the fix would have broken.** Each `Sync` now draws on the ration of proofs that show other states, and a payer can arrange for a voucher to need one. So those are passed over, and waited for last: `aRationedProofHoldsUpNoOtherVoucher`. A phone gets one in 128 s, so with several such vouchers its `Sync` is slow or runs out of time.
