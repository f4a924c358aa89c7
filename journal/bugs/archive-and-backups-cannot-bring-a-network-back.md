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

**What remains.** Certifiers that were given the word before `recover` ran must be started again, as the refusal says. Backups from before a certifier's replacement
cannot verify a later round. And if the archive has a round's leaves and not its certificate, or the reverse, nothing that is left can complete it, and `recover` refuses.

`TestOpenANetworkComesBackThoughTheWordCameBeforeRecover` and `TestOpenANetworkComesBackFromBackupsOlderThanAReplacement` show the first two, and are expected to fail.
There was no time to try a fix. In the first, `recover` did not refuse: it waited for five certifiers to answer. In the second, its refusal advises what had just been done.
The third has no safe fix. Either half shows that the round was certified, so going on without it would certify that round twice.
