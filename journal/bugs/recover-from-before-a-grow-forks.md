# `recover` from a folder older than a `grow` certified a round twice

**Found by** [a second reader](../reviews/changes-since-the-sixth-release.md) (a model), by reasoning. Another model then played it in the simulation. It has not been played on real processes.

**How it showed.** Two seats lie, and the archive is down. One old replica and two honest seats are cut off as `grow` publishes its roster, and the rest certify a few rounds. The other three honest seats, two old replicas and the operator's folder are then restored behind the cut. The old replicas are lost, and the operator recovers their shard. It certified a rival on 7 seeds of 24, with no word from anyone. In 10 of the others the story never got as far as the restores.

**Cause.** A recovery counted three unsure seats once every seat, holder and node had answered. [That rule](restored-seats-fork-just-after-a-grow.md) had been left to it because the operator has the newest roster. But the operator's folder can go back too, and no node behind the cut can correct it.

**Fix.** The rule is deleted, so a recovery now obeys just what a replica does. Its wait names the seats, and the command to run.

**Test.** Theme 86, with the planted bug `recovery-goes-by-a-roster-that-has-grown`. `TestARecoveryNeedsTheWordBesideThreeUnsureSeatsThoughAllHaveAnswered` replaces the test that required rounds there. It requires the wait, and then the hidden round after one word. The two planted bugs that took parts out of the rule went with it.

**Cost.** A recovery beside three unsure seats needs `resume --last-state` on one, unless a quorum of the holders is sure. Two liars that call themselves unsure can make one restored seat need it, as they already could by silence. No server, format or message changes. So replies keep `Asking`, though it now only has a seat asked again.

**Not chosen.** Keeping the rule for a folder that `restore` did not make. A plain copy looks the same.

**What failed.** After a minute's wait, the word took another minute to count, as the operator's timeout had doubled at each ballot. It no longer grows once all have answered.

**Wrong guess.** The story's first draft lost the old replicas at the moment of the restores, and showed nothing. The restored seats then grant no leases, so seven seats never answer. They must first have heard those replicas.

**Open.** On real processes the timeout still grows, as the intact seats stop answering once their tenure has lapsed. Its tester (a model) gave the word after 75 s, and it took 62 s to count. There was no time for a fix or a test.
