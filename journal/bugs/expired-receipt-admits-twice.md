# A receipt that expired let a restored gate admit again

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** The ticket's shard went down for ten rounds just after an admission, and the gate was later restored. Both SDKs.

**Cause.** The gate opened once its receipt was accepted, which is not final.

**Fix.** It opens only on the receipt's proof: see [the new design](../gate-receipts.md).

**Test.** `restoresFromEveryStep`, and "no copy from any step admits again, and one from before the scan loses no ticket". Only the tester's script takes the shard down.

**Cost.** One more round for each ticket.
