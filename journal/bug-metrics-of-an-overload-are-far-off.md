# The metrics of an overload are far off

**Open. Found by** a model that used the fourth release.

**How it shows.** A gateway counted 52,542 of 735,000 refusals, and `admit_rate` showed 714,000 a second on a network that served 62,500.

**Cause, fix and cost.** The history shows no tracing, and no attempt at a fix.

**Test.** The script `metrics-of-an-overload-are-far-off` (aac17cea) allows each a factor of two, and is expected to fail.
