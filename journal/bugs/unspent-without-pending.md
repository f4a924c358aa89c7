# A lookup can say *unspent* without `pending`

**Found by** the simulation's check `not-pending`, once [it was made strict](simulation-excused-too-much.md).

**How it shows.** A spend is accepted. A lookup that is sent afterwards gets a true *unspent*, with no `pending`.

**Cause.** A replica takes `pending` from its own marked log. A follower learns of a mark after the client does, and one that is cut
off, or a deposed leader, may not learn of it at all.

**A design, which has not been built.** Before it answers, a replica gets the leader's last index, confirmed by a majority, and waits until its own
log reaches that. If it cannot in a moment, it answers with a third kind, which the gateway uses for an expiry and otherwise asks
again. That adds a round trip to every lookup, and a shard with no leader would give no *unspent*. Reading a majority's logs would not do: they
hold entries that may never be marked.

**Test.** `TestKnownMisses`, which is expected to fail. Other changes once moved its seed, and it printed `NOW PASSES` with the bug still there. It now goes on through the seeds until one shows it.

**Fixed,** by another design: the replica [asks the seats for their marks](../pending-from-the-marks.md). The simulation now requires `not-pending`, and `TestKnownMisses` is gone.
