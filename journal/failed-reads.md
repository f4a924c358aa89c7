# A failed read must cost nothing

Testers (models) showed eight ways in which a read error that changed no byte, or one small piece of damage, ended in lost data or a shard that stayed down. Each has a `bug-` file. This one has what they share.

## The mistake

[The guard](damaged-disks.md) turned an unreadable block into bytes that fail every checksum, so that each store could "mend it as it would a flipped bit". But mending began by deleting: a subtree was dropped, a cell removed, the log's base moved. All that stood between a passing error and that was a probe of three other blocks. No probe can be right: a block that fails now and reads in a minute looks like one that never will. Replicas that share storage all guess wrong together.

## The rule now

The probe only decides whether the node stops or goes on. Neither choice deletes anything.

| What cannot be read | Before | Now |
|---|---|---|
| What may be a cell's newest value | The file was removed | The node stops |
| A page of leaves | Its subtree was dropped | It is set aside, and stays in the manifest until a copy gives the certified root |
| A page of the leaves' journal | Its rounds were forgotten at the next commit | The same only if the log has just been read through those rounds. Otherwise set aside |
| A log entry | Dropped, whatever held it | Kept while the archive needs it, and read again each second |
| The log's last header | The log ended there, and its segment could be reused | The segment is kept, and the node restarts if the block comes back before a leader has sent the rest |
| The end of the history | The latest round went back, silently | The history says that it is unsure, and tries again |
| The block that the history ends in | The next append wrote ones over the rounds before it | The append writes those bytes again from memory |

## Tests

`disk.Mem.FailReads` fails chosen blocks for a while and changes no byte. As on ext4, space that was never written still reads. A block that is written whole reads again, so that a store which writes over it is caught.

- `TestFailedReadsOfAnyFileLoseNothing` takes each kind of file in turn, and all at once. It fails every block, the first half, or one in 2, 5 or 30, for up to 25 s, on one node and on all, running or restarted, with one replica or three, and with the archive behind. Afterwards every spend must be proved and archived with its signature. All six seeds failed before the change.
- `TestFailedReadsOfWhatIsKeptLoseNothing` does so to `data/kept`, which is the same on a certifier and a checker, and `TestNoFailedReadsCostAGatewayItsRound` to the round that gateways and checkers remember. Neither found a loss. A seat with an unreadable block does answer that it lacks those spends. I made it keep silent, and took that back: `recover` treats the two answers alike, and would only have waited longer.
- Theme 22 of the simulation does the same beside kills, splits and liars.

## Wrong turns

- **Refusing to open a log with any unreadable header** was the simplest strict rule. It breaks the promise that one bad sector does not stop a node.
- **Copying a set-aside subtree at the newest round,** as every other copy does, cannot end if the peers are mending too. See [the deadlock](bugs/damaged-replicas-deadlock.md).
- **Refilling a set-aside subtree from the genesis** gives a certified root, so it passes as "a verified copy". It is a copy of round 0. A copy of an earlier round now needs the log to lead from there, and the log is read first to be sure.
- **The first strict rule for cells made things worse for two of them.** With one slot overwritten, nothing says whether it was the newer. A certifier must then count as having lost state. But the manifest and the log's state were thrown away too, where their older value is harmless. They now go on from the slot that is left.
- **`TestSmallDamageToAnyFileIsMended` failed,** and had been passing for a bad reason. It left one bad sector in the manifest when it added the next, so both copies of a slot were unreadable, and the replica had quietly dropped every leaf and copied them again. A cell with a bad block is now written again when it is opened, and the test restarts the node after each place instead of before. It spoils the same places, running and stopped.
- **Trying set-aside leaves again only when a copy had stalled for 8 s** lost nothing, but theme 22 found a seed in which accepted spends expired after the reads had healed. They are now tried each second while no peer has them. `TestLeavesThatNoReplicaCouldReadAreTakenBackWithinSeconds` fails without that.
- **"Any other failure, and no block with data" was too quick to mean an outage.** Theme 20 put two bad sectors in a spare segment that had only two written blocks, and the replica could never start. One other failure beside blank space no longer stops the node.
- **The guard blanked a bad block for any write to a part of it.** The certifiers' new files of kept spends append that way, and would have lost the records before. Only cells, the history and the outline now ask for it. A kept file whose end cannot be read is left, and another begun.

## A cost that was not paid

**With one sync for each write, a zeroed last write cannot be told from a torn one.** Take two runs. In the first, a node writes a record, syncs it, acts on it and loses power, and a sector of the record then turns to zeros. In the second, power fails during that write, and the same sector never arrives. Whatever was written before the sync is the same in both runs, and whatever was written after it without a second sync may be lost in the first. So the two disks can be equal byte for byte, and any rule gives both one verdict. That is no impossibility. A second sync before acting would move the question to a write for which either answer is safe, and so close the case. It would double the syncs of every vote and log batch. That cost was not paid, nor measured.

What was done is to shrink "last". The history notes each sync in `rounds.synced`, unsynced, so only the rounds of the last seconds before a power loss are in doubt, and none after a kill or a stop. The log takes a later batch in the same segment as proof that a gap was synced, and the next segment as proof of [one missing entry](bugs/zeroed-header-at-segment-end-cuts-the-log.md). A cell's copy has its sequence in its first sector, which cannot tear, so a slot without one is damaged and not torn.

For cells the argument was wrong, because a cell is never written over zeros: [stamps tell the two runs apart](bugs/damaged-last-vote-goes-back.md) with one sync. It holds for the log's last batch, which still ends at wrong bytes. The replica is then on a slightly old disk, for which the certifiers' marks make up.

## Not done

Three cases that were left here have since been fixed, but for the corners that their pages name: [a round's neighbours](bugs/mending-a-round-costs-its-neighbours.md), [a lost manifest](bugs/lost-manifest-costs-the-leaves.md) and [a lying peer's leaves](bugs/wrong-leaves-are-merged-before-the-check.md).

- A lone replica with an archive never serves again if the header of a term's first entry, at or before its tree's cut, stays unreadable. It waits to learn what the archive has, and asks only once its tree is loaded. This work caused that: the fourth release serves at its second start.
- Nothing was tried on a real failing drive.

## Cost

- Two bad sectors in one slot of a certifier's votes or marks now stop the node until its operator [moves the data aside](../docs/reference/alerts.md#keelstonedatadamaged). That slot may hold its newest vote, and a node that went on from the other could vote twice. So it cannot safely go on by itself. More copies would only raise the number of sectors that it takes.
- A subtree is on disk twice while it is replaced, six at a time, and is hashed once more.
- An entry that the archive lacks and that no replica can ever read holds the log, until the shard refuses spends or the operator runs `archive stop`. No rule can safely release it: the read may yet work, and the entry may be the only copy of its signed spends.
- Each round adds one unsynced write of 16 bytes, and each start one read of 1 MiB for each segment of the log. Neither was measured.

A second tester (a model) found that the release's `TestSmallDamageToAnyFileIsMended` fails on this code for bad sectors. It let the sectors of two steps add up before a restart, and with both copies of the log's state unreadable a replica now stops where it used to start afresh. That was taken for this fix's cost, and the test was eased. It was not a necessary one: [both slots now hold the value](bugs/two-bad-sectors-stop-a-replica.md), and the sectors add up again.

## Other leads, by reading only

- A gateway that cannot read its stored handovers asks the certifiers, and stores what it learns over the file. That could be an earlier epoch than the file had, but the round that it remembers carries its handovers too.
- A file of one block: the guard has no other block to probe, so it gives the block as unreadable. Every caller keeps such a file. `TestNoFailedReadsResetACellOrLoseAFile` tries each set of blocks of a cell, which is also what holds a certifier's marks, and of a whole file, which is what holds a split's children.

One lead was tried in the simulation: idle rounds fill shard 0's disks while an outage of the archive holds its log. With all three disks full the rounds stopped. They resumed once there was room, with every spend proved and archived. Whether the archive's return alone makes that room was not shown, since the simulated full disk stays full whatever is deleted.

A second reader, a model, found that the argument about a zeroed last write holds only for the log's present format, where a fresh segment
reads as zeros. Filling segments with a pattern first, as cells now do, would tell the two apart with one sync, and double a young log's
writes. So for the log this is a cost that has not been paid, and not an impossibility. The same reader planted a vote that goes back in the
new layout, which no test caught. `TestAVoteWhoseWholeSlotIsOverwrittenDoesNotGoBack` now does.
