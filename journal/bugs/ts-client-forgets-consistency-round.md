# The TypeScript client forgot a round that `consistency()` had verified

**Found by** the SDKs' tester, a model.

**How it showed.** After `consistency(0, 5)`, a gateway that repeated old answers got `lookup` to say *unspent* as of round 2, and
`latest()` to give round 2.

**Cause.** `consistency` verified its checkpoint with the verifier directly, and so never raised the client's newest round. Go did.

**Fix.** It notes the round, as every other call does. It cost nothing.

**Test.** "no round is taken from before one that a consistency proof has verified".
