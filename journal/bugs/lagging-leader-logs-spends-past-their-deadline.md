# A leader on a slow disk logged spends whose last round was sealed

**Found by** the core's tester of an earlier build (a model), and again by the [review of changed tests](../reviews/eased-tests.md).

**How it showed.** In rounds of 100 ms, with syncs of 200 ms and every node up, 3 to 22 of 800 spends expired, unaccepted.

**Cause.** A deadline is ten rounds past the one that the leader has applied. Admission went by how many verified rounds were not yet applied, but this leader was late to verify them too. Its log showed a lag of 0 while up to 26 later rounds were sealed, so it gave deadlines that had passed.

**Fix.** A leader refuses a new spend as *overloaded* unless its deadline is over three rounds past the newest that the agenda calls sealed. That leaves time for the [dues](../../docs/design/certification.md#the-hold) to reach the certifiers.

**Test.** `TestALeaderThatIsTooFarBehindRefusesSpendsThatWouldExpire`. On real processes, two runs of the first case had none of 800 expire, and 631 and 656 refused. Before, one had 20 expire and 671 refused.

**Cost.** A leader that is seven to nine sealed rounds behind refuses spends that might have been in time.

**The refusals** of about 80% of that load were [mended later](../short-rounds.md). The load scenario `shorter-rounds-slow-syncs` asks that none is refused or expires.

**Wrong guess.** I took the dues to be arriving too late. Most of these deadlines had passed before the entry was logged.
