# Rounds used up the deadlines of a shard that was up

**Found by** the core's testers (models), with several triggers, and by the strict tests.

**How it showed.** Accepted spends expired with every replica up: when three seats' checkers were down, when one checker's disk stalled beside two dead seats, when a shard's syncs took 1.1 s, or 0.2 s in rounds of 100 ms, and when the sequencer and two certifiers lied.

**Cause.** A deadline is a round, and a round needed only one shard's offer. An idle shard's is empty and needs no attestation. So rounds went on whether or not a live shard could take part.

**Fix.** The [hold](../../docs/design/certification.md#the-hold). A leader sends its dues with each mark, a certifier refuses a round that falls short of one, and the sequencer waits. Deadlines still count every round, so no client changes. Three more things were needed, each of which would have left the round waiting in vain:

- A slice ends at a split and at 450,000 spends, so what lies before either is due a round earlier.
- A slice that was finished before a due entry was marked is built again.
- A checker that was asked about two rounds in turn began its wait anew each time, and never asked for the lost parts of either. The next round used to hide that.

A leader on a slow disk also applies rounds late, so it could mark an entry whose last round was sealed, and call it accepted. It no longer does: `TestASpendThatIsMarkedAfterItsDeadlineIsNotCalledAccepted`. Such a spend expires unaccepted, and most are now [refused before they are logged](lagging-leader-logs-spends-past-their-deadline.md).

**Tests.** `TestTheLastRoundWaitsForAShardThatIsUp`, `TestASequencerCannotLeaveOutAShardWhoseSpendsAreDue`, `TestASeatThatCannotAttestHoldsARoundForAsLongAsThatLasts`, `TestASlowShardIsNotStarvedByShortRounds`, the simulation's theme 31, and the scenario `very-slow-disks`. `TestAStuckShardHoldsTheOthersOnlyForItsAllowance` bounds the cost. `go run ./test/planted -only 'hold-|held-'` takes each part away. The stand-in shard in the sequencer's test had no marks, so it now sends them.

**Cost.** A new version of the protocol between nodes. One shard that is stuck or lies can pause all rounds for 20 s, in the last 15 of which all shards refuse spends. It earns that back in 60 rounds, so over time it delays the others by a third of a round each. Several such shards can add up: two held the rounds for 40 s in `TestOpenTwoStuckShardsHoldTheOthersNoLongerThanOne`, and no fix was tried. Three seats that cannot attest pause the rounds until one can. With rounds under half a second, a shard that dies with accepted spends pauses the others for up to 5 s, once. A client may time out in a hold, and hear *unknown* where it heard *expired*.

**What failed.**

- Every refusal of a vote was charged to the shard at first. A sequencer that only kept proposing an empty round then used the allowance up. Now only its word that it waits is charged.
- Dues were counted from the newest sealed round at first. A lying sequencer sealed the spends in one header, which cleared their dues, and had an empty rival certified.
- Every proposed entry counted at first. A shard whose disks hung then paused the network for spends that it had never accepted. Now an entry that has waited 5 s to be marked holds nothing.
- A hold with no limit would let one lying leader stop the network for good.

## A sequencer that lies, or is cut off

That fix charged a shard on the sequencer's word. So one that withheld agendas or dropped offers, and said for 20 s that it waited, still expired the spends. So did an honest one that no replica of the shard could reach, and it paused every other shard for those 20 s.

**Fix.** A certifier now charges only for time in which it knows that the shard owes an offer.

- It charges only for the round after its newest certified one, as it then knows what a slice must stand on.
- With each charge it tells the shard's replicas. The leader builds on the applied round, whatever the agenda says, and sends the certifiers its offer.
- It checks that offer as the sequencer would, passes it on, and charges no more. An honest sequencer then seals the round. A liar can only stop the rounds, as it always could.

Only a round's first offer counts, or a lying shard could hold it for good by raising its due after each.

**Tests.** `TestALyingSequencerCannotOutwaitAHold` plays six lies, and `TestAShardThatIsCutFromTheSequencerLosesNoSpend` the cut. All seven failed before. `TestAFalseOfferToTheCertifiersProlongsNoHold` guards the other side.
The first replaces a test of the same name in which the shard only sent marks. No fix could pass that: `TestOnlyTimeInWhichARoundWaitsForAShardUsesUpItsAllowance` requires that the same messages end the hold.
The rule `needless-expiry` now fails the fault harness and the end-to-end tests.
`TestASpendExpiresWhileItsShardIsDown` got its expiry from this very bug, so the fix made it loop for ever. Its shard now spoils its witnesses, its loop is bounded, and it requires the same answers.

**Cost.** One new message, and a field in another. While a round is held, each certifier checks an offer's signatures five times a second. A stuck shard's third of a second now begins only when the round before is certified, so with a slow committee it delays the others by that time too. A shard that is cut from the sequencer gets a slice in only when a deadline comes.

## What remains

A shard that gets fewer than five attestations for 20 s still loses its accepted spends, unless three seats know that they cannot attest. That takes three faulty seats of which at least one still votes, or links that carry its marks and lose all its witnesses: `TestOpenTwoLiarsBesideADeadSeatExpireNoSpend`.

The four that attested see the same messages as when the shard keeps its witnesses from the other three. If they held the round, one stuck shard would stop the network for good. To tell the two apart they would have to pass on whole witnesses, of up to 256 MiB, to each other. That was not built. No scenario of the fault harness has three such seats, so the rule excuses nothing.
