# With two near certifiers down, every spend waited an extra round trip

**Found by** a tester (a model) of the [wait for a silent certifier](spends-logged-after-third-certifier-is-lost.md#with-no-broken-connection), which brought the bug.

**How it showed.** Two certifiers were 400 ms away, and two near ones were killed. The median time to acceptance rose from 436 to 639 ms. At 1 s away, 16 of 200 spends were refused.

**Cause.** The fifth answer was expected within the fifth shortest round trip, which counted the dead seats' last ones. So it was always overdue.

**Fix.** Each seat's answer is due by that seat's own round trip, and the fifth latest of those times counts.

**Test.** `TestFarCertifiersAreNotOverdueOnceTwoNearOnesAreSilent`.

**Cost.** None is known.

**Not changed.** `Gauges.Distance` still counts dead seats, and flow control uses it. No harm from that has been shown.
