# A recovered shard's old leader refused a certified spend

**Found by** the core's tester, a model. That liars could still cause it was found by reading the first fix.

**How it showed.** A site with a shard's replicas and one gateway was cut off, and stayed up. The operator recovered the shard elsewhere, and a spend was
certified there. Sent again at the old site, it was *refused* with `not_logged`, for as long as the cut lasted.

**Cause.** The fix for [a deposed leader](deposed-leader-refuses-an-accepted-spend.md) asks the followers whether there is a successor. An election needs
them, but a recovery does not.

**Fix.** A recovery needs five certifiers who have heard no mark of the shard for 20 rounds. So a leader vouches for a refusal only while
four certifiers have noted a mark that it sent within that time. Otherwise it refuses as *no quorum* without `not_logged`.
The first fix asked for three. Those share only one seat with any five, so one liar was enough, or one certifier that was run at both sites.

**Tests.** `TestALeaderWhoseShardMayHaveBeenRestartedDoesNotVouchForARefusal` failed before, and the tester's script now gets *unknown*.
`TestThreeCertifiersWithLiarsAmongThemGetNoRefusalVouchedFor` failed with three. The former wanted the leader's word with three seats, and now with four.

**Cost.** Once four or more certifiers have been away for 20 rounds, new spends are still turned away, but a client that has not said that they are new
calls them *unknown*. To the leader, that outage looks the same as the cut above.

## What remains

Two honest certifiers are cut off with the old site. Two liars note its marks, and agree to the recovery with the other three.
`TestOpenFourCertifiersWithTwoLiarsGetNoRefusalVouchedFor` shows it.

**Tried: five.** That test then passed, and the first one above failed: after 20 s with three certifiers down, a wallet heard *unknown* and not *refused*.
The brief promises a refusal there, and that outage is an ordinary one. It was undone.

**No rule for the leader gives both.** Take a second run, in which nobody lies and those other three are down. Every node at the old site gets the same
messages at the same times in both. The leader must refuse in the second, so it does in the first. The recovery cannot tell either: it sees five
certifiers that agree and two that are down, and must work then. Asking six for a recovery would close the gap, but a lost shard would then stay lost
while two certifiers are down, or lie.

An operator who stops the old replicas or their gateways before a recovery is not exposed.

**Closed** at the wallet, by [its record of its sends](../record-of-sends.md). The leader still gives its word there, so the open test of the leader gave way to `TestAnOldLeadersWordGetsNoEarlierSendCalledRefused`.
