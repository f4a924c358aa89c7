# The explorer's files could be fetched without limit

**Found by** the author of [the limits on floods](../gateway-floods.md), a model, who left it as a known limit.

**How it showed.** In a test, one address with no token was served 5,000 of 5,000 requests at one instant.

**Cause.** Only the API's calls were counted.

**Fix.** Every path outside the API counts as a refusal does, so an address is hung up on past 200 a second, with ten seconds of that saved up. It uses none of the address's rate, or loading the page would cost it lookups.

**Test.** `TestAFloodOfRequestsForTheExplorerIsHungUpOn`.

**Cost.** A visitor who shares a flood's address may not get the page.

**Still open.** `/ping`, HTTP/2's pings and TLS handshakes come before any token, from honest clients too. Counting them by address would let a flood cut off every token behind the same NAT or proxy, which `TestUnfinishedCallsUseUpOnlyTheirCallersBudget` and its neighbours forbid. They take their turns on the cores like any other bytes (`tokenless-pings-have-no-limit`).

**Closed.** Pings are limited for each connection, in `conns/probes.go`, and handshakes were already bounded by `admitHandshake`. HTTP/2's own pings are seen only as bytes outside any call, so those of a connection that keeps a call open, or that a token owns, are still not counted.

Those were [counted later](pings-beside-an-open-call.md).
