# The checker excused expiries and missing outcomes

**Found by** a model that read the fault harness.

**How it showed.** One shard's outage excused expiries on every shard. A notice could come four rounds after the deadline, and an *unknown* with no proof counted as a rejection. Nothing bounded *unknown* outside `--sick`, which nothing played.

**Cause.** The rules were written to pass what the product did.

**Fix.** Two rules. `unsettled`: a client that waited for its deadline has a proof within 1.5 s of that round. `needless-expiry`: a spend misses its deadline only in an outage of its own shard, which each scenario now names. The checker fails a record by both. The harness and the end-to-end tests only count them, as the product is known to break them. With `--strict` the harness fails by them, and by over 0.1% *unknown* where no quorum was lost.

**Tests.** `TestEachFalseOrMissingAnswerBreaksOnlyItsRule`, `TestARequestWithNoResultWaitsUntilItsHistoryEnds`. Two older cases of `TestALossExcusesOnlyWhatItsLogHadNotGivenToARound` had calls that end *unknown* at their deadline. The new rule caught them, so that test now allows the known rules.

**Cost.** Whoever checks a record with an outage must name it with `--down`.

**Wrong guess.** I expected `--strict --sick` to fail, and it did, but only because my bound on *unknown* counted clients that hang up on purpose. The bound now leaves out only their spends, and that theme is required in `.ci/run known`.

**Limits.** An outage excuses every spend of its shard that it overlaps, however short it is. A client that gives up before its deadline is not counted.

**Since then.** A dead shard's spends [get proofs](dead-shard-leaves-accepted-spend-unsettled.md), so *shard-down-past-deadline* passes both rules, and `.ci/run known_strict`
requires that. The simulation requires a proof at each deadline in theme 38, and no expiry on a shard that is up in every theme. Both rules stay in `KnownBroken`.
`unsettled` is still broken by a lost gateway beside a dead shard, and by hung disks, and its 1.5 s would also fail a busy machine. `needless-expiry` is still broken by a shard that is kept out of a hold for 20 s.
Without `--strict`, the harness already fails an expiry while no shard is down.
