# Over slow links, a shard's followers never elected a leader

**Found by** new seeds of the simulation. In 54000100059 a site crashed while another was 75 ms away, and a shard with a sound majority went through 18 terms in 8 s with no leader. The sixth release has the same rule.

**How it showed.** With two certifiers down and the leader killed, a test of the log alone elected nobody in a minute on at least 10 seeds of 40, where half the nodes were 150 ms from the rest. At 75 ms it took up to 11 s.

**Cause.** With two seats down a claim needs all five others, so two claims that cross both fail. Each follower then tried again after 50 to 100 ms, which is less than a claim takes to arrive. So they crossed again.

**Fix.** From the second clash, a follower that hears a better peer stand, by log and then by rank, also waits 300 ms for each earlier clash and each place in its rank, up to five clashes. The count ends when a leader is known. Candidates for the sequencer's lease already back off, and took over within 5.3 s on the same links.

**Test.** `TestFollowersThatStandTogetherElectOneOverSlowLinks`. Each of 200 seeds now has a leader within 50 times the link's delay, from 40 to 250 ms.

**Cost.** None for an election with one clash or none. If the better-ranked rival dies after many, the other may wait up to 1.5 s for each place in its rank.

**What failed.** At first every follower backed off by its rank alone. In 1,500 new seeds, two shards then stayed down (8200184 and 8200894): the only holder of an entry ranked last, and its peers used up a term during each of its waits. `TestTheLastHolderIsElectedHoweverOftenItsClaimsHaveClashed` shows that. Trying twice after each wait did not cure it.

**Wrong guess.** An earlier reading blamed the 300 ms that a campaign has for pre-votes. A late pre-vote counts for the next campaign, so that stops nothing.
