# There was no way back from a program that the kernel kills

**Found by** the tester of joined machines, a model.

**How it showed.** After a switch, each replica's new program got SIGKILL, as at a memory cap. No replica went back, `upgrade switch --back`
was refused for want of replicas, and the network stayed down with seven certifiers up.

**Cause.** Three things each needed the failing program. The keeper took SIGKILL for a stop, and exited. The next start left to the
new program at once, which died before it heard any roster. And the order to go back waited for most replicas of each shard.

**Fix.**

- A program on trial that is killed has crashed, so the keeper starts the old one.
- The order waits for no replica or gateway that is down or unready. A group still bars it if most of it serves and could not follow,
  as going back would then stop a working shard. `--without` overrides that.
- At a cold start on trial, a node other than a certifier asks the seats for their rosters before it opens its data. The new program does
  this too, so it works under the last release's keeper, which cannot change, and when the keeper dies as well.

| Other way | Why not |
|---|---|
| A file that says "the new program was started and did not stop" | A power cut leaves it on every node, and the whole network would return to the old program |
| Start the old program first, always, until it has a roster | The last release does not, and a replica would load its tree twice |

**Cost.** On trial, `kill -9` of the process in `pid` no longer keeps a node down: stop it, or kill its keeper. A cold start on trial takes
up to 2 s longer for each program that asks, if fewer than five seats reply and some are silent. A certifier that dies with its keeper,
and a program that dies before it asks, need the manual's remedy: delete the new program under `programs/`.

**Tests.** `TestReplicasWhoseNewProgramIsKilledGoBack`, `TestReplicasThatAreKilledUnderTheLastReleasesKeeperGoBack` and
`TestTheWayBackWaitsOnlyForGroupsThatStillServe`.
