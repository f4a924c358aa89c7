# `audit --follow --to` passed a fork

**Found by** the clients' tester, a model.

**How it showed.** Of two servers, the slower had other certified headers in the span. The audit printed "insert-only" and exited with 0.

**Cause.** The run ended when the fastest server reached the last round. The other watchers were cancelled, and their silence was taken for agreement.

**Fix.** At the end each gateway is asked for the last round, which stands for all before it. One that does not have it is compared at
its newest round, and named in a warning. It is no error, as one dead or lying gateway must not stop an audit.

**Test.** `TestABoundedRunComparesTheSlowerGatewayToo`, which failed without it.

**Cost.** A bounded run ends about 5 s later if a gateway is down or behind.
