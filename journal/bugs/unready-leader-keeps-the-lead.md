# A leader that stayed unready kept the lead while both followers rested

**Found by** a [review of the lead](../reviews/the-lead-and-the-backlog.md), by a model.

**How it showed.** In the policy's test, a leader whose tree lagged did not yield to two sound followers. Their rests can last four minutes. It was not run on real processes.

**Cause.** Leading can itself make a tree lag, so being unready counted as doubtful, and a resting follower gets the lead only for a certain reason.

**Fix.** Ten seconds of it on end count as certain.

**Test.** `TestALeaderThatStaysUnreadyYieldsThoughAllRest`, which also shows that shorter lags move nothing.

**Cost.** If leading makes every replica unready for that long, the lead moves once in ten seconds.

**Still open.** A network's only gateway can move the lead by falling silent to each leader in turn (`TestOpenALoneGatewayCannotMoveTheLeadAtWill`). A leader cannot tell that from a cut link, and doubting it would leave a shard that is really cut off serving nobody for minutes. That gateway could refuse every client anyway. A leader whose work is only late keeps the lead from resting followers until a spend has used seven rounds (`TestOpenALeaderWhoseWorkIsOnlyLateYieldsToFollowersThatRest`). No fix was tried for that.
