# A newcomer follows the manual

## An archive that ends within a round

After the loss of every disk, `recover` refuses for good if the archive has a round's certificate without its leaves, or its leaves without its certificate. The page for that loss did not say so, and one of the two refusals advised a restart of the certifiers, which leads back to the same refusal.

| Option | Outcome |
|---|---|
| Go on from the round before | Refused. Either half proves that the round was certified, so `recover` would knowingly make a fork, and the rollback guard would need an exception for that |
| Write both halves as one object | Each shard writes its own leaves, so this needs a commit across shards in the archive. Not tried |
| Say so, and name the way out | Done: the leaves up to the round before are imported into a new network |

The bug stays open, with `TestOpenANetworkComesBackFromAnArchiveThatEndsWithinARound`.

## A last round with no roots

Certifiers that are restored from backups are shown the archive's last round, and take no round without its subtree roots. The archive leaves those out of an idle round, and takes them from an earlier one. It has no round 0, so a network with no spends that stopped before round 16 could not be recovered, which is just what a quick rehearsal does. `recover` now uses the genesis's roots if the root is the same. Each certifier still checks them against the signed root.

A round that was archived over 131,072 busy rounds late has no roots either. They could be computed from the leaves, in a further pass over the whole archive. That is not done, as such an archive already lacks a day and a half of spends.
