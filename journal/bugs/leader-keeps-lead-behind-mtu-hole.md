# A leader kept the lead behind a path that dropped large packets

**Found by** the tester who recorded clients under faults, a model.

**How it showed.** Packets over 1,400 bytes were dropped between a leader and the gateways. Every spend of the shard ended *unknown*, for as
long as the fault lasted, and `status` called every node ready.

**Cause.** Reach is judged by probes. They are small, and ride the control connection, which lived on. The data connection stalled, and no
new handshake could pass.

**Fix.** When the data lane's handshake times out, the control lane connects again too. That fails on such a path, so the fault becomes a
plain cut, which the lead's policy already handles. None of 725 spends failed from 10 s after the fault.

**Test.** `TestAPathThatDropsLargePacketsLosesItsSmallOnesToo`.

**Cost.** It takes about 6 s longer than a plain cut. A peer too busy to shake hands for 3 s loses its control connection for a moment.

**Not taken.** Sending probes on the data lane. They would queue behind proofs, and move the lead whenever a shard was busy.
