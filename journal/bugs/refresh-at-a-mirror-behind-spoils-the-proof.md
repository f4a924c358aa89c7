# A refresh at a mirror that was behind spoiled the proof

**Found by** the clients' tester, a model.

**How it showed.** A wallet with its first `network.json` refreshed a file in place, at a mirror that had the spend but not the
replacements since. `refresh` exited with 0, and wrote a proof by the first committee over one by the present committee.
Terminals then asked for a refresh. A consistency proof lost its history path.

**Cause.** [The last fix](refresh-calls-a-true-proof-false.md) asked for the round of the *spend*, which is enough to compare answers.
But the file's own round may be epochs later. The client did not know those epochs, so it counted no sitting signer for the old proof.

**Fix.** Both SDKs ask for the file's own round or a later one, which is also less code. A consistency proof is refused
if the client has been shown fewer handovers than the file has.

The TypeScript test still failed after that: both SDKs checked a bundle's minimum round only for *unspent*, so a gateway could ignore it.
`Prove` now checks it for the bundle.

**Tests.** `TestARefreshTakesNothingFromAGatewayThatIsBehindTheFile` failed for a state, a bundle and a consistency proof.
Its TypeScript twin has the first two.

**The same mistake elsewhere.** `refresh` also replaced a spend's proof that had a history path, which never needs a refresh, with one that had
only votes. It now keeps such a file once the network has confirmed its answer (`TestARefreshKeepsTheHistoryPathOfASpend`, and its twin).

**Cost.** A refresh at a mirror waits until that has the file's round.
