# The simulation excused too much

**Found by** a model that read its checks, and a review of the changes to `recover`.

**How it showed.** Loss or delay anywhere excused every expiry. Any acceptance was excused if its log was restarted, even one given afterwards. *Pending* was allowed and never required. And the round of `recover`'s look had come to count as kept, whoever had it.

**Cause.** One count of faults stood both for cuts and for loss, and the other checks did not ask when a request came.

**Fix.** Three checks. `expired-while-up` takes a shard to be up during loss, delay, slow jobs and failed attempts. `accepted-by-a-lost-log` fails an acceptance of a spend that came after the restart was certified. Both pass, and are required. `not-pending` fails on about one seed in fifteen, and is expected to: in the one that was traced, a replica that had just restarted called a state plain *unspent*, though a spend of it was accepted. The look's round no longer counts as kept, and 150 seeds of restarts pass without it.

**Tests.** `TestSeeds`, `TestThemes`, `TestKnownMisses`.

**Cost.** None to the product.

**Limits.** Only about one seed in a hundred has an expiry at all, so `expired-while-up` is seldom put to the test. It was seen to fail only with outages hidden from it. `accepted-by-a-lost-log` has never been seen to fail.

**Wrong guess.** I expected both required checks to fail.
