# The upgrade's backups could not take an operator back

**Found by** the tester of the operator's tools, a model, who followed the changelog word for word.

**How it showed.** Restored under the fourth release, the network stayed down: "round 12 is certified, and this replica has reached only round 7".

**Cause.** The steps took the backups before they stopped the nodes. So the backups lacked the last rounds and the replicas' logs.

**Fix.** The steps now stop the nodes first, as the earlier releases' did.

**Test.** None, as only the steps changed. The tester's script goes back successfully in the new order. **Cost.** The network is down while the backups are taken.
