# A dead shard kept a certifier in office

**Found by** a model that tested the recovery's fixes.

**How it showed.** After any earlier handover, `certifier replace` refused while one shard was down, though the archive had that handover's round. A stolen key stayed in office.

**Cause.** [The check that replacements in turn do not lose every kept copy](replaced-certifiers-take-their-copies.md) asked only the shard's replicas how far the archive reaches. `checker remove` did the same.

**Fix.** For a shard with no ready replica, both commands read the archive, with the code of `recover`. It is enough that the shard added no leaf between its last run and that round, so a shard that died before the previous handover is no obstacle.

**Test.** `TestCertifiersAreReplacedWhileAShardIsDownUnlessTheArchiveLacksItsLeaves`.

**Cost.** The operator's machine must be able to read the archive then. If a shard died with certified leaves that only the seats have, one certifier can be replaced, and a second only once the shard is back or recovered.
