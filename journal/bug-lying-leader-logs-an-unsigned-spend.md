# A lying leader can still stop its shard with a false entry (open)

**Found by** the model that fixed [false marks and cuts](bug-one-lying-replica-stops-its-shard.md), by asking what else followers take on trust.

**How it shows.** `test/known/lying-leader-logs-an-unsigned-spend.py`. A leader logs a spend that nobody signed, with a deadline that
never comes. No seat attests it, no cut may leave it out, and the shard stays stopped after the liar is gone. Any replica can become the leader.

**Cause.** Followers store what a leader sends. From reading, and not shown by any script, a liar can also:

- send two followers different entries for one position, or a lagging follower false old ones;
- overwrite marked entries at a follower that has not heard of the mark, or call unmarked ones marked. An append needs no mandate, so a follower can do so too;
- log an entry that no replica can parse, or a split that the roster lacks;
- say *accepted* of what it never logged;
- for as long as it runs, depose each leader with a claim, or crowd its leader's slices out of the checkers;
- with a lying certifier, have an honest one that is starting believe a false mark, until its next start. Stored marks carry no follower's signature.

**No fix was built.** Each of these needs a rule of its own. The first two need a running hash in the log's records and in marks, and
followers that check an append against the term's mandate, which changes two stored formats. A follower could refuse a far deadline, but one
that is behind on the rounds would then refuse honest entries. The certifiers know the round, so a mark that named its deadlines could be checked there.
