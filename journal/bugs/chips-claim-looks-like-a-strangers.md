# A chip's claim looked like a stranger's on the wallet's other devices

**Found by** reading, in [a review](../reviews/links-and-passes.md) (by a model).

**How it showed.** A phone claimed a link into its chip. `Claim` on the same wallet's tablet said that another wallet was first.

**Cause.** A device finds its claim by working the deal out again, which takes the chip's public key.

**Fix.** Failing that, it lists the store for an open record or a paid receipt of the deal to which the link is bound. A device whose store lacks the claim still cannot tell, as the leaf has only the deal's hash.

**Cost.** One listing for each claim that loses.

**Tests.** `TestAChipsClaimIsTheWalletsOnItsOtherDevices` and its twin, which failed before.
