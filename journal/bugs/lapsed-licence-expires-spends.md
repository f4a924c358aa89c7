# A certifier that only the sequencer could not reach let its checkers' licence run out

**Found by** the core's tester (a model), under recorded load.

**How it showed.** A shard had lost two seats. The link between the sequencer and a third certifier was then cut. A minute later every spend that the shard accepted expired, with all nodes `ready`. Shorter tests pass.

**Cause.** A running certifier heard of rounds from the sequencer alone, and a licence ends 60 rounds past the certifier's newest.

**Fix.** A certifier that has heard of no round for five rounds' time asks its peers, with the question that it already had for handovers.

**Test.** `TestACertifierThatTheSequencerCannotReachKeepsUpWithTheRounds`: before, the certifier was at round 1 of 31.

**Cost.** While rounds are paused, each certifier asks the others four times a second.

**Not fixed.** Rounds still use up deadlines for a shard that cannot get five attestations for any other reason.
