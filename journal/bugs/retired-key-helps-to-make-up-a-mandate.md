# Two liars and a retired key could make up a mandate

**Found by** a review of [the fix that caused it](follower-with-an-old-roster-no-longer-counts.md), by a model. It was not shown on real processes.

**How it showed.** A follower took a replica for the leader of a term on three grants, one of them by a key that had left the committee.
With two lying certifiers, a lying replica so needed no honest grant.

**Cause.** Three grants were meant to include an honest certifier's. But they were counted as five are, where former keys must count
because a term can outlast its certifiers. A retired key may be in anyone's hands.

**Fix.** Three grants are enough only if they are by present keys. With a former key, all five must verify, as before that fix.

**Test.** `TestRetiredKeysDoNotCountAmongAMandatesThreeGrants` failed before.

**Cost.** None seen. A roster that is older than a term lacks its new keys, and one that is newer has its old ones, so one of the two rules fits.

**What remains.** Two liars with the retired keys of three other seats still make five. That too needs a lying replica, which can already
[win a term and do the same harm](any-replica-can-speak-as-leader.md#still-open).
