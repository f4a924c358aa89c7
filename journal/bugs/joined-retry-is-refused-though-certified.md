# A retry that joined an older request was refused, though its spend was certified

**Found by** the core's tester, a model.

**How it showed.** A gateway heard the nodes 1.2 s late. The leader refused its request as *full*, then had room, and certified the spend through
another gateway. `keelstone spend`, started after that at the first gateway, said *refused* and exited with 5.

**Cause.** A retry joins the request that is in flight, and gets its answer. That had `not_logged`, from a look that the leader took before the retry came.

**Fix.** A request that came after the refused try was sent gets the refusal without `not_logged`.

**Not taken.** Sending the retry on alone would get it a fresh answer. But no request ever returns to the state in which it can be refused, and that rule is worth more.

**Test.** `TestARetryIsNotToldNotLoggedFromALookBeforeItCame` failed before.

**Cost.** A spend that is sent twice to one gateway within a round trip to its leader can end *unknown* the second time, where it was *refused*.
