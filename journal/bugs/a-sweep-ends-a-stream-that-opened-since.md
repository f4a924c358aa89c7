# A gateway ended a stream for how things stood before it opened

**Found by** `TestACutOffGatewaySendsAProxyAway`, about once in 200 runs on busy cores: "a pause ended the stream".

**Cause.** A gateway's first tick finds that it has heard nobody, and notes that it is unfit. Later in that tick it sweeps the streams by that note. If it was held up in between, it ended a proxied stream that had opened after it became fit. This was the product's fault, and not the test's.

**Fix.** The sweep looks again, under the streams' lock.

**Test.** `TestAStreamIsNotEndedForHowThingsStoodBeforeItOpened` holds the tick at its message to the other gateway, which lies between the two steps. It failed 5 runs of 5 before.

**Beside it.** A test's gateway now finishes its first periodic work before the test goes on. A first measurement of load that came late had failed "a busy gateway refuses before the handshake" once in 78 runs. No test forces that one.

**Cost.** One more look a second, while the gateway is unfit.
