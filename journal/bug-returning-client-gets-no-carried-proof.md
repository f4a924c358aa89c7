# A client that uses `return_accepted` gets no proof while its shard is down

**Open. Found by** a tester (a model) of the [carried proofs](bug-dead-shard-leaves-accepted-spend-unsettled.md).

**How it showed.** Forty spends were accepted, and their shard was killed. At the same gateway, polls got no proof for any. Sending the spend again 3 s later ended *unknown* for 23. All 26 calls that stayed open got a proof.

**Cause,** from reading. Lookups never ask the seats to carry a proof. `attendAccepted` forgets a spend's absence proof once nobody listens, so a repeat has nothing to carry.

**Not fixed,** and not tried, for lack of time. The gateway would have to keep those proofs past the deadline, within its bound on memory, and answer lookups from them.

**Test.** `returning-client-gets-no-carried-proof`, expected to fail.
