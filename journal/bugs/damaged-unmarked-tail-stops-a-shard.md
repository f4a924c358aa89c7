# A damaged entry that was never accepted stopped its shard

**Found by** the tester (a model) of [the fix that caused it](zeroed-last-header-cuts-the-log.md), on real processes, in two forms.

**How it showed.** A leader synced an entry that nobody else heard of, and died. A bit of that entry flipped. Back with one of its two followers,
it served nothing until the other returned. A shard of one replica stopped until it was recovered.

**Cause.** The log used to cut such an entry as a torn write, and now kept it. With followers, only that log could lead, it could not send the entry, and
it forgot one only once every peer had said that it lacked it. A lone replica marked the entry before it first read it.

**Fix.** A leader forgets a damaged entry that no peer supplies within a second, if it is past the mark in each of its five grants and its own term has not committed it.
Any five grants include one that covers all that earlier terms marked, and those terms can mark no more. A lone replica reads such entries before it marks them.

**Tests.** `TestADamagedEntryThatWasNeverMarkedStopsNoMajority` and `TestALoneReplicaDoesNotMarkADamagedEntry` fail without it, and both of the tester's scripts pass.
`TestADamagedEntryThatWasMarkedWaitsForItsOtherCopy` shows that a marked entry is kept, though the leader's own disk does not say that it is marked.

**Cost.** A second and one more election, after such damage. A lone replica that starts with unmarked entries leads up to 50 ms later, plus their read.

## An entry that few certifiers noted

**Cause.** If even one of the five grants that elected a lone replica covered the entry, the replica did not read it first. It marked its own term, and so the damaged entry, for good.

**Fix.** It reads every entry that it does not know to be marked. If one is damaged it keeps it, marks nothing, and asks the other two certifiers. It drops the entry once any five grants fall short of it, and reports the loss meanwhile.

**Tests.** `TestALoneReplicaDropsADamagedEntryThatTwoCertifiersNoted` fails without it. `TestALoneReplicaKeepsADamagedEntryThatThreeCertifiersNoted` holds the bound.

**What remains.** That did not fix the tester's script, `lone-replica-marks-a-damaged-entry-that-few-noted`, and no safe change can:

- Its other five certifiers are restarted. A starting certifier takes a peer's word for a mark, so their grants then cover the entry too. They must: the replica and all seven would see the same
  if five had noted it, the spend had been accepted, and three had come back on old disks. The fourth release stays down in that script as well, so the first fix did not bring this.
- If three or four have noted the entry, two liars may have noted it too, and deny that.

The shard then waits for another copy of the entry, or for `recover`.
