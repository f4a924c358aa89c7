# A spend that was called *expired* was certified by its earlier signature

**Found by** a model's reading, and then shown on real processes by the tester of outcomes, a model.

**How it showed.** A wallet sent a spend with no last round. A proxy stalled with it, so the wallet heard *unknown*. It signed the same payment with a near last round, let that pass, and heard *expired*. The proxy then passed the first try on, and it was certified. The wallet's record had listed that try all along.

**Cause.** If the last round had passed, or was under ten rounds after the deadline, the SDKs did not ask the record. But a last round bars only its own signature. The second rule also assumed that the leader still holds the spend's entry, which is false after `recover`.

**Fix.** Every expiry asks the record and the client's memory.

- A near last round now only excuses a record from having seen the key's birth. A lost try makes the outcome *unknown*.
- A dead signature also excuses its own lost tries. Any other send makes the outcome *unknown* and *dead*.

Asking the record was not enough by itself. An entry names a state and not a signature, so one lost try would have left a dead spend *unknown* for ever, and that is the case which last rounds exist for. So an entry's call now begins with the last round, and a proof of death removes the entries that begin so.

| Option for telling the entries apart | Why not |
|---|---|
| File sends with a last round under another hash | An earlier release that shares the folder would not see them, and would say *refused* |
| One shared entry for each signature | A request that is refused could not remove its own without removing a lost one's |
| Swap the entry for a shared one as a request ends in doubt | Needs no new call of a store, but a crash leaves the plain entry. That is how a phone usually loses a try |
| Remove every entry whose call is *at most* the proof's round | An earlier release's random call reads as a passed round once in 43 tries at round 100M. Equality does so once in 2³² |
| Wait for the last round after a lost try | It is up to 19 s away, and the default timeout is 15 s |

Only the chosen one was built.

**Cost.** After a lost try, a near last round gives *unknown* at the deadline, and *expired* only when the spend is sent again after that round. In a browser every try counts as lost. A store of the caller's own needs one more call, or such a spend stays *unknown* and *dead*. A try that an earlier release lost has the same effect for good, since nothing says which signature it was; the tester of this fix, a model, showed that. A folder is read once more for each dead spend. Its format is unchanged.

**Tests.** `TestALastRoundBarsOnlyItsOwnSignature`, and "a last round bars only its own signature" in TypeScript. The TypeScript test that a near last round excuses a lost try asserted the bug, and now asserts the opposite.
