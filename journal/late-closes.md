# A far shard under a slow committee

**The problem.** Once time with no leader counted as an outage, `far-quiet-shard` missed its p99 of 7 s. That change looked guilty. But sixteen seeds gave 6.6 to 8.0 s, so there was no margin on any.

**The cause.** With certification at 3.2 s, each round closes when an earlier one is certified, up to a second after its plan. A far leader timed its last step by the plan. It ended each slice a round too soon, or skipped a round that was a second away. Its spends then looked late, and the lead moved for nothing.

**The change.** After a close that waited for a certificate, the next is expected after the same gap as three rounds before (`propose/calendar.go`). The same seeds give 5.4 to 6.5 s. Keeping the slice open until the close was not built, as every round would then wait for that shard.

## Catching up ended too soon

`outage-of-one-shard` refused 2.5% on one seed of eight, 11 s after its outage. Quick steps had made a queue of 1.3 rounds seem short, so the state ended with 1.6 s of excuse left, and the next slow step began a flood. The queue is now measured against the usual rate for that purpose. Twelve seeds pass.

`another-callers-lookups` missed none of 8 seeds before these changes, and none of 24 after. Its earlier misses were not explained.
