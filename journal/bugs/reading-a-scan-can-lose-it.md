# Reading a gate's record could lose it

**Found by** a review of the known issues (a model). It was only reasoned.

**How it would show.** A gate whose store has no `Has` dies during a rescan, or its `Take` removes a name and then fails. The next scan says *used* of a ticket that admitted nobody. Both SDKs.

**Cause.** Such a store was read by taking a name and adding it back. [Repeating the second step](store-error-uses-up-a-ticket.md) had only narrowed the gap.

**Fix.** That way of reading is deleted, and a store must have `Has`. The folders always had it.

**Test.** "scans that cannot be read are refused" in `gate.test.ts`, which failed without it. In Go the compiler refuses one. Two tests of the deleted code went with it in each language.

**Cost.** A gate with its own store of two calls must add the third.

The two cases that are left [cannot be told from an admission](gate-calls-an-unopened-ticket-used.md#what-cannot-be-fixed).
