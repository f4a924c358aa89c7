# A mirror that had lost its archive said *unspent* of a certified state

**Found by** the tester of the fixes to clients' answers, a model.

**How it showed.** The archive's share went away. 18 s after a spend was certified, the mirror said *unspent*, denied the round, and
passed its health check.

**Cause.** A mirror serves through an ordinary gateway, and plays one replica of each shard for it. That replica was a majority of
shard 0, and always said that it had no later round.

**Fix.** It answers [the gateway's polls](lagging-gateway-says-unspent.md) only while its newest round is under five rounds old,
and at least 5 s, both by its date and since it was stored. The date catches a mirror that is far behind and catching up.

The first plan was to answer whenever the archive could be read and had nothing later. That mends the script, and leaves the same wrong
answer when it is the replicas that cannot reach the archive.

**Test.** `TestAMirrorSaysUnspentOnlyWhileRoundsReachIt`.

**Cost.** A mirror of a paused or ended network, or one whose clock is 5 s fast, proves only spent states and fails its health check.
It still gives its newest round, so audits and refreshes of an ended network go on.

Its *unspent* could still be 6.5 s old, [until a later fix](unspent-is-out-of-date.md).
