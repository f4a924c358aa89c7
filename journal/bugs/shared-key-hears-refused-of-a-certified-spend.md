# A key on two devices heard *refused* of a certified spend

**Found by** a model's review, and shown on real processes by the tester of outcomes, a model. The guarantees had excepted it.

**How it showed.** One device got a spend certified. The other, with no gateway in reach, ran the same spend and exited with 5, *refused*. The release before had said *unknown*.

**Cause.** For a spend that never left, or that a busy gateway turned away, the record alone decided. A record knows only its own device's sends.

**Fix.** That rule is deleted, in both SDKs. *Refused* takes the shard's word and the record, or the caller's `NewSpends`. Otherwise the outcome is *unknown*, and carries the refusal, so an app can still tell that this request was turned away. No other option was weighed, since nothing on a device can show that a key has no copy.

The same guess was in `Devices.SpendInTurn` and in TypeScript's gate and lists, which retried by the outcome. They now go by the refusal.

**Cost.** In an overload, wallets with only a record hear *unknown* where they heard *refused*. Either way they send the spend again.

**Tests.** `TestARecordAloneRefusesNoSpendThatAnotherDeviceHadCertified`, and "a line that is too long is left at once, and no record makes that a refusal" in TypeScript. Three Go tests of the client, and one in TypeScript, had asserted *refused* there, and now assert *unknown* with the same refusal. The datagram server's tests need to tell a spend that was turned away from one in doubt, so their phones now set `NewSpends`, and their assertions are unchanged.
