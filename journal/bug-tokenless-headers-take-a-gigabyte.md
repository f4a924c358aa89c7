# A flood with no token takes over a gigabyte of a gateway

**Found by** the author of [the limits on floods](gateway-floods.md), a model. **It is still open.**

**How it shows.** 27,000 connections each sent 3,000 tiny headers, and never finished. A gateway on eight cores peaked at 1,850 MiB, against 251 with one header each. Our first try, with 9,000 connections and two cores, reached only 519.

**Cause.** Such connections may hold 384 MiB, and the oldest are dropped beyond that. But a gateway's collector leaves room for four times its live heap, so the dropped ones stay as garbage. By that arithmetic the peak is bounded, near 2 GiB.

**Why it stays.** No fix was built. Less room for garbage has the collector scan every waiting call in every round, which could not be measured on the busy machine that we had. A gateway that knows its limit on memory already collects sooner near three quarters of it, so a small machine should not be killed. We did not run the flood under such a limit.

**Test.** `tokenless-headers-take-a-gigabyte`, which is expected to fail.
