# A stranger could use up an owner's passes

**Found by** a [review of admission](../reviews/admission.md), and shown by the clients' tester (both models).

**How it showed.** At an overloaded gateway, a caller with no token looked up five accepted spends until it was refused. Their owner's polls were then refused 85 to 100% of the time, and those of other spends never.

**Cause.** A spend had fifteen passes in each table, whoever asked.

**Fix.** Each caller has fifteen for each spend. A gateway names the caller to a replica by a keyed hash, so that nobody can choose to share another's. The counts are in a table of their own: in the spends' table, a flood of questions would push out the spends, which is the same attack again.

**Tests.** `TestAStrangerCannotUseUpAnOwnersPasses` and `TestStrangersUseUpOnlyTheirOwnPasses`.

**Cost.** A spend was worth sixty answers past admission in all, and is now worth that to each caller. The callers' rates bound the sum, and the answers still count against the admitted rate. A full table forgets counts, and so errs towards answering. It takes 4 MiB more in a replica and 1 MiB in a gateway, and an inquiry about 5 bytes more for each state.

**Not built.** Counting only the first few callers of a spend would keep a bound in all, but a stranger has many addresses. A leader's passes for a *retry* are still shared, by all who hold the spend's owner and source; an ID alone does not reach them. Polls that are refused at a Hello, or while a follower stalls, have other causes.
