# A lying leader stopped its shard with a false entry

**Found by** the model that fixed [false marks and cuts](one-lying-replica-stops-its-shard.md), by asking what else followers take on trust.

**How it showed.** On real processes, a leader logged a spend that nobody signed, with a deadline that never comes. No seat attested it, no
cut could leave it out, and the shard stayed stopped after the liar was gone. An entry that could not be parsed made every replica exit.

**Cause.** Followers stored whatever a leader sent, and a new sequencer believed the last one's records.

## The fix

A follower vets an entry before it stores it. A mark needs two replicas, so an honest one has vetted whatever is marked.

| The entry | What happens |
|---|---|
| Cannot be parsed, has too many spends, or has one that is unsigned or dies before the deadline | It is false whoever reads it. The follower ignores the sender for 3 s, and stands for election |
| Has a deadline over twenty rounds past the newest that the follower knows, or is a split that its roster lacks | The follower may only be behind. It drops the entry, and the leader sends it again |
| Has a spend of another shard | That spend loses, as the tree always had it. The cosigner now agrees |
| Is a sequencer's record | It is stored. The next sequencer passes over one that lacks the committee's votes |

**Not taken.** Calling a false entry void when it is applied needs no change to the log, but every replay after a restart would check every
signature. Vetting between the store and the acknowledgement would overlap the sync, but a crash would leave unvetted entries on disk.

**Tests.** `TestALyingLeadersEntryNeitherStopsItsShardNorCostsASpend` with eight lies, `TestALeaderThatLogsAFalseEntryIsDeposed` and
`TestAFalseRecordDoesNotStopTheNextSequencer` fail without it. The simulation has a theme of false entries.

Four older tests failed at first. One held back "the next job", which is now the vetting and not the sync. Two read the newest round before it was announced.
The fourth bounds a mean of 30 seeds at 900 ms, and the new jobs drew other numbers from those seeds: 901 ms. Over 300 seeds that mean was 882 ms
before and 897 ms after. It now runs without vetting, and so plays the same 30 elections as before.

## Cost

- Each follower checks every signature. For 120,000 spends at 8,000 a second, followers took 2.1 to 2.4 s of processor time before, and 2.5 to 2.9 s
  after, in two runs of each on four busy cores with AVX-512 IFMA. That is about 4 µs a spend, or 0.6 cores at 150,000 a second. Peak load and processors without IFMA were not measured.
- *Accepted* waits for one more check of its entry. The machine was too busy to show that.
- A follower that catches up from the log checks those signatures too. One that is over ten rounds behind in hearing of rounds takes no new spends until it has heard.

## Still open

Vetting shows that an entry could be true, and not that it is the one which the others hold. A liar can still:

- tell a follower that an entry of an invented term is marked. That follower then refuses the true log, and the shard stops once the liar is gone.
  An append needed no mandate, so a follower could do so too. [That part was fixed later](any-replica-can-speak-as-leader.md).

From reading, and not shown by any test, it can also:

- send two followers different entries for one position. With spends, the bound on deadlines should end the stall within twenty rounds, and the spends behind it expire. With a split that the roster lists, nothing ends it;
- say *accepted* of what it never logged, or depose each leader for as long as it runs;
- with a lying certifier, have an honest one that is starting believe a false mark, until its next start.

No fix was built for these. The first two need the mandate in each term's first entry, a running hash in records and marks, and a way for a follower to
give up what it was falsely told is marked. That changes two stored formats, and old mandates must verify after certifiers are replaced.
