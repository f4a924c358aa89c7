# A client's other try can revive its expired spend

**Open. Found by** reading (a model), for the causes of the checker's rule `revived` that need no liar.

**How it shows.** A spend is accepted, its outcome is overdue, and the SDK tries a second gateway too. That one cannot reach the shard, and holds the spend for up to 10 s. The first proves the expiry, and the wallet hears *expired*. The second then reaches a leader, which logs the spend again.

**Cause.** `Request.confirm` closes its other tries without their answers. A gateway sees that only for a single call over HTTPS, or if the whole stream closes.

**Not fixed.** Only the SDK knows of all its tries. It should wait for the others, as it does after a refusal, and call the expiry unproven if one stays unanswered.

A leader could turn away a spend that came to its gateway before the shard's latest expiry. That was not built: it adds a field to every spend between nodes, and misses a try that leaves just before its client hears of the expiry.

The fault harness and the end-to-end tests used only to count `revived`. They now fail on every one. None of their scenarios brings a shard back just at a deadline.

**Test.** `TestOpenAClientsOtherTryDoesNotReviveItsExpiredSpend` is expected to fail.
