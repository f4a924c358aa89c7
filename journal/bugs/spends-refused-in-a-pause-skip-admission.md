# Spends that a pause had refused came back past the gateway's admission

**Found by** a tester (a model) of [overload on real processes](../reviews/overload-on-real-processes.md).

**How it showed.** At two to three times capacity, with a leader killed and three certifiers frozen, 1 to 9% of accepted spends got their proof late or ended *unknown*. None had missed its deadline.

**Cause.** A gateway gives each spend that it admits passes, with which its retries and polls skip admission. In a pause it has no proofs to send, so it admits all that comes, and the leader refuses it. Only a refusal as *overloaded* took the passes back. So when rounds resumed, the whole pause's spends came in at once.
In the simulation, the gateway then admitted about 3,000 a second while its shard accepted 100,000, and passed on 15,000 proofs. Those queued for 7 s, and their clients gave up.

**Fix.** A refusal for want of a quorum or of room also takes the passes back.

**Test.** The load scenario `gateway-surge-with-faults` left 12% and 5% of all spends *unknown* on its first two seeds, and now none on five.

**Cost.** After a pause, a gateway that is full refuses some of those who waited, where it took them all and answered late.

**Wrong guess.** That the gateway's floor during a shard's backlog let a surge excuse itself. Bounding it changed no figure: a trace showed that the floor was not in force.

**Still open.** `surge-with-faults` plays the same faults with all nodes on three cores. It left up to 0.1% *unknown*, and leaves up to 3.9% now that every accepted spend gets an absence proof, on three seeds of five. Those that were traced were first sent in the pause, and any acceptance came in the last 4 s of their clients' 15. A server does not know when a client will give up.

A flood's first second is admitted on a guess, which was thought to expire spends on a narrow link. In `flood-on-narrow-links` none expires on five seeds, but under 2% end *unknown* on two. There was no time to trace those.

**Not shown.** One run of the old code on real processes, on four shared cores at about twice their capacity, broke no rule of the checker. So the simulation alone shows this cause, and the tester's runs may have had another too.
