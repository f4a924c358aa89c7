# Rounds used up the deadlines of a shard that was up

**Found by** the core's testers (models), with several triggers, and by the strict tests.

**How it showed.** Accepted spends expired with every replica up: when three seats' checkers were down, when one checker's disk stalled beside two dead seats, when a shard's syncs took 1.1 s, or 0.2 s in rounds of 100 ms, and when the sequencer and two certifiers lied.

**Cause.** A deadline is a round, and a round needed only one shard's offer. An idle shard's is empty and needs no attestation. So rounds went on whether or not a live shard could take part.

**Fix.** The [hold](../../docs/certification.md#the-hold). A leader sends its dues with each mark, a certifier refuses a round that falls short of one, and the sequencer waits. Deadlines still count every round, so no client changes. Three more things were needed, each of which would have left the round waiting in vain:

- A slice ends at a split and at 450,000 spends, so what lies before either is due a round earlier.
- A slice that was finished before a due entry was marked is built again.
- A checker that was asked about two rounds in turn began its wait anew each time, and never asked for the lost parts of either. The next round used to hide that.

A leader on a slow disk also applies rounds late, so it could mark an entry whose last round was sealed, and call it accepted. It no longer does: `TestASpendThatIsMarkedAfterItsDeadlineIsNotCalledAccepted`. Such a spend expires unaccepted, and most are now [refused before they are logged](lagging-leader-logs-spends-past-their-deadline.md).

**Tests.** `TestTheLastRoundWaitsForAShardThatIsUp`, `TestASequencerCannotLeaveOutAShardWhoseSpendsAreDue`, `TestASeatThatCannotAttestHoldsARoundForAsLongAsThatLasts`, `TestASlowShardIsNotStarvedByShortRounds`, the simulation's theme 31, and the scenario `very-slow-disks`. `TestAStuckShardHoldsTheOthersOnlyForItsAllowance` bounds the cost. `go run ./test/planted -only 'hold-|held-'` takes each part away. The stand-in shard in the sequencer's test had no marks, so it now sends them.

**Cost.** A new version of the protocol between nodes. One shard that is stuck or lies can pause all rounds for 20 s, in the last 15 of which all shards refuse spends. It earns that back in 60 rounds, so over time it delays the others by a third of a round each. Several such shards can add up. Three seats that cannot attest pause the rounds until one can. With rounds under half a second, a shard that dies with accepted spends pauses the others for up to 5 s, once. A client may time out in a hold, and hear *unknown* where it heard *expired*.

**What failed.**

- Every refusal of a vote was charged to the shard at first. A sequencer that only kept proposing an empty round then used the allowance up. Now only its word that it waits is charged.
- Dues were counted from the newest sealed round at first. A lying sequencer sealed the spends in one header, which cleared their dues, and had an empty rival certified.
- Every proposed entry counted at first. A shard whose disks hung then paused the network for spends that it had never accepted. Now an entry that has waited 5 s to be marked holds nothing.
- A hold with no limit would let one lying leader stop the network for good.

**Not fixed.** A shard that is kept out for longer than its allowance still loses its accepted spends, unless three seats know that they cannot attest. So a lying sequencer that says for 20 s that it waits can still expire them: `TestALyingSequencerCannotOutwaitAHold`. To a certifier, a sequencer that withholds agendas or drops offers looks like a shard that makes none. Telling them apart needs both to pass through the certifiers, which was not tried.
