# A damaged entry that was never accepted stopped its shard

**Found by** the tester (a model) of [the fix that caused it](bug-zeroed-last-header-cuts-the-log.md), on real processes, in two forms.

**How it showed.** A leader synced an entry that nobody else heard of, and died. A bit of that entry flipped. Back with one of its two followers,
it served nothing until the other returned. A shard of one replica stopped until it was recovered.

**Cause.** The log used to cut such an entry as a torn write, and now kept it. With followers, only that log could lead, it could not send the entry, and
it forgot one only once every peer had said that it lacked it. A lone replica marked the entry before it first read it.

**Fix.** A leader forgets a damaged entry that no peer supplies within a second, if it is past the mark in each of its five grants and its own term has not committed it.
Any five grants include one that covers all that earlier terms marked, and those terms can mark no more. A lone replica reads such entries before it marks them.

**Tests.** `TestADamagedEntryThatWasNeverMarkedStopsNoMajority` and `TestALoneReplicaDoesNotMarkADamagedEntry` fail without it, and both of the tester's scripts pass.
`TestADamagedEntryThatWasMarkedWaitsForItsOtherCopy` shows that a marked entry is kept, though the leader's own disk does not say that it is marked.

**Cost.** A second and one more election, after such damage. A lone replica that starts with unmarked entries leads up to 50 ms later, plus their read.

**What remains.** An entry that even one of the five had noted may have been accepted, for all that the leader knows. The shard waits for another copy of it.
