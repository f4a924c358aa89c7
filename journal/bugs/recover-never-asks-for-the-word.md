# `recover` waited for `resume`, and never asked for it

**Found by** the tester of the last changes to `recover` (a model), on real processes.

**How it showed.** Three seats were restored, and a shard was lost. The command said for ever that it waited for a certified round, or for five certifiers to hear nothing of the shard. It named `resume --last-state` only if it was run within 20 s of the loss. `status` asked for that word, and it worked.

**Cause.** The advice came from the seats' answers to a ballot. Unsure seats renew no tenure, so after 20 s the intact ones answer no ballot either.

**Fix.** Each wait names the certifiers that were held when the command began, and says to `resume` them if `status` asks for it. The wait for the archive and the replicas does not, as a word that comes before those [has to be given again](archive-and-backups-cannot-bring-a-network-back.md).

**Test.** `TestAWaitNamesTheCertifiersThatMayNeedTheWord` covers only the wording. The tester's script failed before, and ended in both of its cases after.

**Cost.** The advice also shows for a held certifier that will catch up by itself.

**What failed.** Asking whether five seats are out of doubt, though three kept running. That passed its unit test and not the script, and was undone.
