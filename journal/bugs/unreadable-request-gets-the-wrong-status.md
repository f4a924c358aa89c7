# Requests that could not be read got the wrong status

**Found by** the clients' tester (a model).

**How it showed.** 2,000 headers of one name passed the bound of 100. An overlong chunk extension or trailer got 500. A body that stalled got 504, which the manual did not list.

**Cause.** The bound counted names. The RPC library calls any error of reading unknown.

**Fix.** The bound counts values, and a body that cannot be read is `invalid_argument`. A stall stays 504, though the tester expected 400: clients take 400 as final. Plain calls did give 400 for a stall, and now give 504.

**Tests.** `TestTheStatusOfARequestThatCannotBeRead` fails without it.

**Cost.** One more pass over a request's headers, not measured.
