# A backup of an earlier release's gate admitted a ticket again

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** The gate was upgraded, and restored from a copy with a scan that the old program had since finished. Both SDKs.

**Cause.** The old program spent no receipt, and the new one could not tell its tickets from its own.

**Fix.** Payloads now have a tag, and records have new names, so neither program takes the other's. An old record is *doubtful*: [the new design](../gate-receipts.md) says why nobody can know more.

**Test.** `earlierRelease`, and "an earlier release's record may be a copy, so it is doubtful".

**Cost.** Tickets that are undecided at the upgrade go to the attendant.
