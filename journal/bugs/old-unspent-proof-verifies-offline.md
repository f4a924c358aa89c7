# Offline, an *unspent* of any age verified by default

**Found by** the tester of the clients' known limits, a model. The manual had stated it.

**How it showed.** 45 s after its state was spent, a proof file and a bundle verified as *unspent*, in `keelstone verify` and in
TypeScript. The command showed no date.

**Cause.** A zero `Freshness` meant no limit, so the easiest call was the unsafe one.

**Fix.** It now means the online limit: 30 s, or ten rounds. Any age must be asked for. A minimum round alone does not lift the limit,
as the newest round that an offline terminal has seen may be days old. The explorer asks for any age, since it dates each *unspent*.

A proof that a spend is dead is true for ever, and the first plan was to exempt it. But the SDKs return such a file as *unspent*, with
*dead* beside it, so an owner could sign a spend with a past last round and wrap any old proof in it. Only `keelstone verify` exempts
it, as it prints *expired*.

**Tests.** `TestByDefaultUnspentVerifiesOfflineForThirtySeconds`, `TestFreshness`, the stored proofs of
`TestEveryReleasesNetworkBackupsAndProofsSurviveAnUpgrade`, and "by default, unspent verifies offline for 30 s".

**Cost.** Whoever verifies a stored *unspent*, or a bundle with one in it, must ask for an age. The default needs a right clock.

## What remains, and why

Within those 30 s an offline verifier still passes an *unspent* whose state has been spent. No fix is possible. Its inputs are the
file, `network.json` and its clock, and all three are the same whether or not a later round has the spend. A shorter limit narrows
the gap, and only refusing every *unspent* closes it. The answer that it gives, "unspent as of round N", is true in both cases.
