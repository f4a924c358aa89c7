# A waiting spend was refused after its copy had been certified

**Found by** the promise checker's rule `denied`, in [an overload on real processes](../reviews/overload-on-real-processes.md).

**How it showed.** Four of 1.5 million spends were called *refused*, 8 to 9 s after their rounds. Each request had waited 15 s, as both gateways restarted in a surge. The same client had meanwhile sent the spend again on another stream, and got its proof.

**Cause.** A gateway's refusal speaks for one request. With `NewSpends`, only the client's memory shows that another got through, and that keeps the latest 16,384 certified spends. At least 17,026 others were settled before the first request ended. The fifth release has the same ring. A wallet with a record of sends was safe, as a certified spend's entry stays.

**Fix.** In both SDKs, a spend that leaves the ring is kept for as long as a request for it is under way. That is decided as it leaves, which also covers a request that began after the certification.

**Test.** `TestASpendThatWasCertifiedIsRememberedWhileARequestForItWaits`, and the same case in `sent.test.ts`.

## A spend that is given again much later

A client with `NewSpends` that was given a spend again, after over 16,384 others were certified, could still call it *refused*. The known issues listed this.

**Fix.** A spend that leaves the ring goes into a Bloom filter, which errs only towards *unknown*. In TypeScript that replaces the first fix. A client with a record needs no filter, but `NewSpends` no longer overrides a record that cannot be read.

**Tests.** `TestASpendThatWasCertifiedLongAgoIsNotCalledRefused` and its twin in `sent.test.ts`, and `TestNewSpendsAreNotRefusedBesideARecordThatCannotBeRead`.

**Cost.** 8 MiB, from a client's 16,384th spend. By calculation, one true refusal in 2,000 becomes *unknown* after 4 million spends, one in 20 after 10 million, and half after 20 million. An exact memory would grow without bound. `bench` passes those counts in minutes, and already records a repeat's refusal as *unknown*, so it says `NoRepeats` and has no filter.
