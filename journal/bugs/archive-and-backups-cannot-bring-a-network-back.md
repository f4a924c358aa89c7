# A whole archive and every backup could not bring a network back

**Found by** the tester of the operator's tools, a model.

**How it showed.** Every disk but the archive's was lost. The certifiers were restored from the backups that the manual asks for. `recover` asked for the word that
no round after 6 was certified, and then refused for good, because the archive had round 21.

**Cause.** Only replicas showed the archive's rounds to the certifiers, and new replicas get their keys only from a recovery.

**Fix.** `recover` shows them the archive's last round, which a waiting certifier takes as it does a stranger's. It does so only while three or more are on
doubtful data and ask for their operator's word, which is then about that round. Certifiers that trust their data and are behind the archive are still refused:
the archive may lack the last rounds, and nobody would be asked.

**Test.** `TestANetworkComesBackFromItsArchiveAndOldBackupsOfItsCertifiers`.

**Cost.** None.

## Backups from before a replacement

**Cause.** A restored certifier judged the archive's round by its own handovers, so it could not verify a later committee's. `recover` then refused, and advised what had just been done.

**Fix.** `recover` first shows the round of each handover since, and a waiting certifier judges the next round by those. It could already be shown as much by any stranger.

**Test.** `TestANetworkComesBackFromBackupsOlderThanAReplacement` failed before.

## A word that came too early

**How it showed.** `resume` was run before `recover`, which then waited for ever for "five certifiers to answer".

**Cause.** Those certifiers no longer asked for intact seats, so they were not shown the archive's round, and still waited for the lost replicas, so they answered no inquiry.

**Fix.** `recover` names that state, and says to restart them. It then goes on as above.

**Why it takes the operator.** The word said that no round came after the backups, and the archive shows that to be untrue. Nobody has said that the archive's last round is the network's, and it may not be. So going on without a new word could certify a round twice.

**Test.** `TestANetworkComesBackThoughTheWordCameBeforeRecover`. Its first form required a comeback with no second word, which is that unsafe step. It now requires the advice, an unchanged roster, and a comeback once the advice is followed. It hung before.

## What has no safe fix

If the archive has a round's leaves and not its certificate, or the reverse, nothing that is left can complete it, and `recover` refuses. Either half shows that the round was certified, so going on without it would certify that round twice.
