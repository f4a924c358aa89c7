# A flood with no token took over a gigabyte of a gateway

**Found by** the author of [the limits on floods](../gateway-floods.md), a model.

**How it showed.** 27,000 connections each sent 3,000 tiny headers, and never finished. A gateway on eight cores peaked at 1,850 MiB, against 251 with one header each.

**Cause.** Such connections may hold 384 MiB, and the oldest are dropped beyond that. But a gateway's collector left room for four times its live heap, so the dropped ones stayed as garbage.

**Fix.** What is charged to connections that have never shown a token is left out of that heap. The same flood now peaks at 710 to 730 MiB, on four cores. Waiting calls earn as much room as before.

Charging more for each header was weighed. A flood of headers that fit the free first KiB would have got round it.

**Tests.** `TestAFloodOfHeadersWithNoTokenEarnsNoRoomForGarbage` floods a real gateway, and fails without the fix. Its parts have `TestWhatStrangersHoldEarnsAGatewayNoRoomForGarbage` and `TestOnlyConnectionsThatNeverShowedATokenAreStrangers`.

**Cost.** During such a flood the gateway collects more often. That was not measured.
