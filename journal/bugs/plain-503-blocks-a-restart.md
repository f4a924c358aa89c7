# A bucket that throttled with a plain 503 blocked a restart

**Found by** the archive's tester, a model.

**How it showed.** Behind a limit of 100 requests a second, which answered the excess as nginx does, rounds did not resume in 150 s
after a full stop.

**Cause.** A replica needs about 770 listings in a row. Only `SlowDown` and 429 were waited out. A plain 503 was taken for an outage
after four tries, and the search began again.

**Fix.** A plain 503 counts as throttling while the same client has had any request served in the last 10 s.

**Wrong guess.** That the unreleased work had a fix. It has only the one for `SlowDown`, which was released.

**Test.** `TestAPlain503IsThrottlingWhileOtherRequestsAreServed`. `TestS3WaitsOutThrottlingButNotAnOutage` still requires a server that has
served nothing to fail at once.

**Cost.** A call that meets the start of an outage of 503s fails up to 10 s later.
