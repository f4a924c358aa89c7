# Review: which rounds a node believes

A second reading of [whom-nodes-believe.md](../whom-nodes-believe.md). It found no false round that a node with a current roster
believes. It found four ways for liars to hold things up. Each had a failing test before its fix.

## What broke

| Fault | Before | Fix |
|---|---|---|
| Two certifiers that never take `operator.json` held a rotation open, and it named neither them nor `--force` | Still waiting at the 40 s timeout | After 5 s it goes on without two seats, and names them. A liar could always get the same by seeming to be down |
| While a seat is being replaced, each batch from the archive needed five seats' word. The judge asks only about the newest round that it doubts, so liars kept it busy with later true rounds | Round 0 of 768 after 5 s | Each batch gets a path to the newest archived round, so one answer serves for all |
| A replica read the archive only once its history had stood still for a second. A liar who gave one true round at a time prevented that. This is older than the rule | Round 49 of 768 after 5 s | Peers have a second to supply a whole batch |
| Every refused copy of a round checked every path that named it. A replica's queue holds 512 of each | 1,640 checks for 40 of each | Each path is checked once |

We found the third because the second's fix reached only round 478.

Two statements promised too much. The package comment said that whoever signs rosters cannot have a false round believed, but the
roster says who speaks for each seat, so that holds only for a node that knows every handover. And the docs put the danger of an old
roster at three missed replacements. One is enough if the node has also missed older handovers: two liars and the one retired key that
its roster still lists are three seats. Both are from reading, and both texts are corrected.

## What held

- The paths from the archive, from a certifier's recent rounds, and in a rescue had no test. They now cross a finished epoch of several
  messages, beside liars or over a forged archive. Taking out each path, or its check, fails a test.
- An ordinary round waits for nothing new: it costs a look at the roster and no message.
- A replica that catches up holds at most 512 unverified rounds, 128 undecided and 128 unsaved, however long the epoch.
- A departing key's last round is believed one tick and one round trip late, if five seats answer. With two seats silent, the newcomer
  must be running to be the fifth. Rounds need it as much.
- The keys that a rotation keeps as former ones can do no more than any former key.

## Left as it is

- A lying replica with a former operator key can have a rotation list a split of its own shard. It gets no replica in by that, and
  could already stop that shard. A test now holds the exception to the parent's replicas.
- A replica or gateway that runs and refuses the new key holds a rotation until `--force`, and the command now says so. Going on without
  an honest one would leave it to the thief.
- If the archive lags more than eight rounds that a departing key signed, liars could still keep the judge busy with those, until the
  archive catches up or the replacement ends. We did not test this.
