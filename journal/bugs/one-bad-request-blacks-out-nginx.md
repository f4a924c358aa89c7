# One bad request took every gateway out of nginx

**Found by** the SDKs' tester, a model.

**How it showed.** Behind the shipped `nginx.conf`, a WebSocket upgrade with a five-byte body and no token gave every caller 502 for 2 s.

**Cause.** The WebSocket library hangs up on such a request with no reply. nginx takes that for the gateway's failure, tries the next, and
leaves both out for `fail_timeout`.

**Fix.** The gateway answers 400. But it also hangs up on a flood on purpose, and any early reply to a large body can reach nginx as a
reset, so no change to the gateway closes the class. The file now lists each gateway a second time, as a `backup` that is never left out.
A stranger can only move nginx from one list to the other.

**Tests.** `TestAnUpgradeWithABodyIsAnswered`, and `TestShippedProxies`, which got 502 before.

**Cost.** Two lines for each gateway. While all are marked, a call may wait 2 s for one that is really dead.

**Not taken.** `max_fails=0` alone: then a dead machine would cost a share of all calls 2 s for as long as it was down.
