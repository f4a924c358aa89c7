# Thirteen planted bugs were no longer caught

**Found by** a run of all 260 planted bugs. CI checks only that they still apply, so the misses had grown unseen. A model traced them.

246 were caught as they stood, and `cut-signature-unchecked` once [a panic of the simulation](bugs/simulated-forger-divides-by-zero.md) was fixed. The other 13 are caught again. No edit of a planted bug, no check and no product code changed.

## Four that the simulation did not catch in time

Each now names a direct test, which passes without the bug and fails with it. The searches were cut short on a busy machine, well before the 5,000 seeds that the command allows, so a later seed may still catch any of them.

| Bug | Searched for | Likely reason, from reading | With the bug, the test shows |
|---|---|---|---|
| `terms-have-no-ceiling` | 18 minutes | The replayers forge with former keys, which a second rule refuses. It [had taken 425 seeds](reviews/safety-fixes.md) | A present key takes a shard to the last terms, and no leader is elected |
| `round-dropped-on-a-full-disk` | 7 minutes, its three regression seeds, and 200 seeds of the theme of full disks | Certifiers now keep recent rounds, and a replica asks them | Rounds that nobody else has are never stored. New test |
| `restart-on-the-word-of-two` | 15 minutes | The operator first waits for five seats to hear nothing of the shard, so two seldom honour a restart before five do | A shard is restarted on the word of four. New test |
| `runs-written-without-a-label` | 7 minutes | Not found | A run is written to an unmounted place. New test |

## Nine rules of flow and of the lead

Without each, its scenario or test still passed, or missed on only one seed of three. We did not trace which later change did that. Three have another scenario or test of whole nodes:

| Rule | Was | Now |
|---|---|---|
| `early-steps` | `stalls`, one seed | `narrow-links`, all three: 0.8 to 7% are not certified |
| `skip` | A test of a distant leader | `far-follower`, all three: 7 to 13% are not certified, and the lead moves |
| `lead-excuse-after-a-move` | `silent-certifiers`, no seed | `TestAMoveThatDidNotHelpIsNotRepeated` |

**Six are now caught only by a unit test.** That shows that the rule acts, and no longer that clients are the worse without it. None was shown to be useless, so all stay.

| Rule | Was | Other scenarios tried, on seed 1 |
|---|---|---|
| `window-falls-early` | `silent-certifiers`, one seed | 14, and none missed |
| `window-distance` | A test of a distant leader | 4. `far-shard` misses on two seeds of three, but by 0.03 s at most, which the next change could undo |
| `batches-shrink` | A test of slow screening | 3, and none missed |
| `lead-excuse-in-a-surge` | `shard-surge-4x`, one seed | 14, and none missed |
| `lead-rest-when-deposed` | `silent-certifiers`, no seed | 19, and none missed |
| `lead-grace-time` | `short-rounds`, no seed | 16, and none missed |

## A wrong guess

We expected a restart on the word of two to stall the rounds, as voters would refuse it. They vote for it, [by design](restart.md): only the sequencer counts who honours a restart.
