# Certifiers that were replaced during an outage of the archive took their copies with them

**Found by** reading, by the model that made the seats keep spends on disk.

**How it would show.** The archive is away, several certifiers are replaced in turn, and a shard is lost. The rounds from before the replacements are then on no disk that `recover` asks.

**Cause.** Three honest seats have each such round, and a newcomer starts with nothing. `checker remove` waited for the archive, and `certifier replace` did not.

**Fix.** A replacement waits 30 s, and then refuses, until each shard has archived the round of the *previous* handover. So at most one of a round's three honest copies is ever taken, and a recovery needs one.

**What I rejected.** To wait for the newest round, as `checker remove` does, would let an outage keep a stolen key in office. To exempt a certifier that is down would let three be stopped and replaced in turn. To have the newcomer copy from its peers is a new protocol.

**Test.** `TestOnlyOneCertifierIsReplacedWhileTheArchiveIsAway`.

**Cost.** No second replacement during one outage, short of `archive stop`. For a shard that is down, [the command reads the archive itself](dead-shard-keeps-a-certifier-in-office.md).

## States from before the first `archive set`

That part of the window cannot be closed. A shard's leaves are on its replicas' disks. Everything else holds roots, and only since there has been an archive does it hold spends.

1. Take the moment at which `archive set` is given, and a subtree whose base has not been written yet.
2. Outside the shard there is only that subtree's root, a SHA-256 hash. Its leaves hold IDs and payloads of 32 bytes each that clients chose, so they cannot be found from it.
3. So if the shard's disks are destroyed before those bytes have left them, no program can rebuild the subtree. Copying takes time, and the loss may come at any time.
4. To refuse spends until the copy ends would protect nothing: the leaves at risk were certified before the command.

The only cure is to copy them before they are certified, which is to have an archive from the start. That is the default, and `init` writes an imported list to it. What is left is the risk that `--archive none` or `archive stop` chose, and it lasts until `status` says `current`. `recover` then refuses, or uses a backup, and never guesses.
