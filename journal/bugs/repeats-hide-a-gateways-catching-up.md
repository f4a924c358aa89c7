# Clients' repeats made a gateway take its catching up for an overload

**Fixed in part. Found by** the simulated load's `committee-stands-still-near-peak`, which missed its targets on 3 seeds of 12. An unrelated change moved the miss to seed 1.

**How it showed.** The committee stood still for 2 s at 120,000 spends a second. Seven seconds later the gateways refused spends for 4 s, though the shard refused none.

**Cause.** A gateway that is behind with answers sets no limit while it finishes more requests than come. The waiting clients' repeats counted as
requests, and tipped that at one gateway. Its refused clients went to the others, which then did the same.

**Fix.** The answers that have joined its queue count too. They are estimated from how far the wait has grown in a round, with a margin of a fifth.

**Tests.** `TestRepeatsDoNotMakeAnOverloadOfCatchingUp`. The scenario still misses on some seeds. It was not tried on real processes.

**Cost.** A gateway whose answers grow late sets its limit later, if they come that much faster than requests.
