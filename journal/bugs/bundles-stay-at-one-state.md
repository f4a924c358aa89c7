# A wallet's bundles stayed at one state after a rationed proof

**Found by** a tester (a model), as a lead. The tests below first showed it.

**How it showed.** After one rationed proof, the rest of a `Sync` made a call for each voucher.

**Cause.** An inquiry halves its bundles to find the state that is refused, and never made them larger again.

**Fix.** After eight bundles with no refusal they double, in both SDKs. Going straight back to 64 would use up a phone's rate where many proofs are rationed, as a refused bundle's lookups are charged.

**Tests.** `bundlesGrowAgainAfterARationedProof`, in `TestEveryCallEndsWithinItsToken`, and "bundles grow again after a rationed proof" failed before.

**Cost.** A token whose burst is under 64 has one more bundle in nine refused.
