# With three certifiers down, a fourth's restart turns *refused* into *unknown*

**Open. Found by** a tester of the fixes, a model. It is a cost of [asking four certifiers](recovered-shards-old-leader-refuses-a-certified-spend.md) to vouch for a refusal.

**How it showed.** Three certifiers were killed, and a fourth was restarted or left down. From 20 rounds later until the pause ended, `keelstone spend` said
*unknown* of each new spend. None was logged, and with `--new` it still says *refused*.

**Cause.** A certifier that starts notes no mark until four peers have answered it, and only three can. That leaves three to vouch.

**Not fixed.** Going back to three would let one liar have a certified spend called *refused*, which is worse. With four down, the leader cannot tell the two apart.
One that is only starting could safely vouch, as it agrees to no recovery for 20 rounds after it is active. But its only answer to a mark also counts as noting it,
so that takes a change of protocol. It was not tried.

**Test.** `restart-in-a-pause-ends-refusals`, expected to fail.
