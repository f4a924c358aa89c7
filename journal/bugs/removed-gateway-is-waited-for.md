# Every full stop waited for a removed gateway

**Found by** the tester of the operator's changes (a model).

**How it showed.** After `gateway remove`, each cold start sat out the whole timed wait, and a copied network never started. [With no timer](disk-snapshot-certifies-a-state-twice.md), none would have.

**Cause and fix.** The poll listed all gateways, and now lists those that serve.

**Test.** `TestARemovedGatewayIsNotWaitedFor`. **Cost.** None.
