# Containers started afresh on deleted volumes, if their archive had never been written

**Found by** the model that [let empty volumes start unaided](deleted-volumes-look-like-a-first-start.md), by reading its own change.

**How it showed.** In a unit test, every node started again from round 0 with no word, beside an archive that had its label and nothing else.

**Cause.** An archive with no round was taken to show that no round had been certified.

**Fix.** Before such a start, each replica gives its volume a random name, and writes that to `begun/` in the archive, where it cannot be replaced. An interrupted start finds its own name there. A new volume finds another, and waits like any wiped node. If the archive cannot be written, the network does not start unaided.

**Test.** `TestEmptyVolumesAreNotNewBesideAnArchiveThatGotNoRound`.

**Cost.** Deleting the volumes of a deployment that never got going now needs `resume`, or a new archive.
