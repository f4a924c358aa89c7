# A waiting spend was refused after its copy had been certified

**Found by** the promise checker's rule `denied`, in [an overload on real processes](../reviews/overload-on-real-processes.md).

**How it showed.** Four of 1.5 million spends were called *refused*, 8 to 9 s after their rounds. Each request had waited 15 s, as both gateways restarted in a surge. The same client had meanwhile sent the spend again on another stream, and got its proof.

**Cause.** A gateway's refusal speaks for one request. With `NewSpends`, only the client's memory shows that another got through, and that keeps the latest 16,384 certified spends. At least 17,026 others were settled before the first request ended. The fifth release has the same ring. A wallet with a record of sends was safe, as a certified spend's entry stays.

**Fix.** In both SDKs, a spend that leaves the ring is kept for as long as a request for it is under way. That is decided as it leaves, which also covers a request that began after the certification.

**Test.** `TestASpendThatWasCertifiedIsRememberedWhileARequestForItWaits`, and the same case in `sent.test.ts`.

**Left.** A client with `NewSpends` that is given a spend again, after over 16,384 others were certified, can still call it *refused*. That bound is documented.

It is open: `TestOpenASpendThatWasCertifiedLongAgoIsNotCalledRefused`. A filter of the forgotten spends would err towards *unknown*, but once it is full a busy client would hear no *refused*, which is all that the option is for. It was not built. A client that also has a record of sends is safe.
