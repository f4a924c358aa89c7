# `status` was blind in a full stop, once a certifier had been replaced

**Found by** two testers, both models: the committee's, and that of backups, whose gateway was on an empty disk.

**How it showed.** "No gateway answers; is the network running?", with every node up and waiting, just when the manual sends the operator
to `status`.

**Cause.** A gateway that has heard of no round shows the genesis. The client dropped the whole answer as being of a finished epoch.

**Fix.** Both SDKs take the genesis in a status that says *paused*. It is in the network file, so nobody can forge it. The command says
that the gateway has heard of no round, and that the nodes may hold later ones.

**Test.** `TestAStoppedNetworkHasAStatusAfterAReplacement`. **Cost.** None. The JSON still has round 0 there, beside `paused`.
