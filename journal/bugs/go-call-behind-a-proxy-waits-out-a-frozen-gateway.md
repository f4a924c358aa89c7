# Behind a proxy, Go's calls wait out a frozen gateway

**Found by** a tester (a model), on real processes.

**How it shows.** One of two gateways freezes behind either shipped proxy, and certification takes 1.5 s. The calls that it holds are sent again after 13 s, too late for the 15 s timeout. Node's are certified in about 8 s.

**Cause.** `send` in `client/https.go` watches for silence only with several URLs, and by pings that the proxy answers. It has nothing like TypeScript's `checkOn`.

**Fix.** As in TypeScript, a spend that has waited three rounds and 1.5 s has its state looked up. A proof of *spent* ends it. If no spend is pending, the try counts as lost, so the spend is in doubt and is sent again. That waits 0.5 s more, or a lookup that came back beside an expiry would throw the expiry away.

**Test.** `TestACallBehindAProxyLeavesAFrozenGateway` took 14 s before.

**Cost.** One lookup every 4.5 s for each call that waits out an outage.
