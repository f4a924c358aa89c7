# A record that is restored in place still vouches

**Found by** the tester of clients and connectors, a model. Part of it is open.

**How it showed.** A wallet's folder was put back with `rsync -a --delete`, after a spend had been certified. With no signal, the same spend was then *refused*. One zeroed sector in the record did the same.

**Cause.** A copy is known by the change time of the empty file `origin`. That file never changes, so such a tool skips it. Nor does anything show that lines are gone from the other files.

**Fix.** [A record alone no longer refuses](shared-key-hears-refused-of-a-certified-spend.md), so the case that was shown now ends *unknown*, and a spend that is logged or certified is safe.

**What remains.** If the forgotten send is still on its way, the shard truly has not logged it, and the wallet hears *refused* or *expired*. To the client this is a rollback of its disk, which the guarantees except. These were weighed on paper, and none was built:

| Option | Why not |
|---|---|
| Change `origin` with each spend, so that no tool skips it | Its change time is the very thing that must stay |
| Name the files' inodes in the birth | `rsync --inplace` and `cp` keep those |
| Keep the files' lengths in another file | The same restore puts that back too. It would catch damage only |
| Compare each file's change time with its modification time, which a restore sets back | `chmod`, a new hard link or a backup tool's attribute would end the record's word for good |

The last is the one to try, since it errs towards *unknown*.

**Test.** `TestOpenARecordThatIsRestoredInPlaceVouchesForNothing`, which is expected to fail.
