# A restarted wallet heard *refused* of an accepted spend

**Found by** the tester of the clients' known limits, a model. The manual had admitted it.

**How it showed.** A spend was accepted. Its gateway restarted, and two of the shard's three replicas were down. `keelstone spend`,
run again, said *refused: no quorum* and exited with 5. The next round certified the spend.

**Cause.** A refusal speaks for one request. The SDKs remembered their own requests, and took that memory for all there was.
A new process has none, so "I know of no earlier try" became "nothing was logged".

**Fix.** The default is turned round. A spend is *refused* only if it is forged, its shard has looked for it, or the caller says
that it is new (`NewSpends`, `newSpends`, `--new`). Otherwise it is *unknown*, and carries the refusal.

The brief wants a new spend refused while rounds are paused, and that needed no new work in the shard. A leader already looks in
its tree and its log before it says *no quorum*, *full* or *too late*; only *overloaded* comes first. But the client could not tell
the leader's *no quorum* from the gateway's own. The gateway now sets `not_logged` on those three. It does so only while it hears
most of the shard's replicas, since a leader that is cut off goes on for up to 1.6 s. The first version wanted them in the leader's
term. That passed with the make-believe shards, and failed on real nodes, where a follower reports no term.
A mirror gave the leader's reason without looking, and now has one of its own.

| Weighed | Why not |
|---|---|
| Call a spend new if this process signed it | Ed25519 is deterministic, and `keelstone spend` signs afresh at each run |
| Look the state up after each refusal | A follower may lack an accepted entry, so "not pending" shows nothing. A bad token or an overload refuses the lookup too, and it doubles the requests of an overload |
| Have the gateway answer `UNKNOWN` | Released SDKs would retry for 15 s in an overload, and `bench` could count no refusals |

**Tests.** `TestARestartedWalletIsNotToldRefusedOfASpendThatIsLogged`, `TestAnyWalletIsToldRefusedOfASpendThatItsShardHasNotLogged`,
`TestALeaderThatIsCutOffDoesNotSpeakForItsShard`, and in TypeScript "… does not speak for what an earlier client sent".

**Cost.** More *unknown*: a bad token, a limit, an overload and a shard with no leader now give exit code 6, not 5, unless the
caller says that the spend is new. So does a pause in which the shard also has no leader, and any refusal by an earlier release's
gateway. One field in the API. Programs on earlier SDKs behave as before, the mistake included.

## What remains, and why

- **A lying gateway can refuse a spend and pass it on.** No fix is possible for a spend with no last round. Take two runs in which
  the gateway has the signed spend and the client sees the same bytes up to its verdict. In one the gateway drops the spend, and in
  the other it submits it a moment later. Every honest node is in the same state in both until then, so nothing that they could sign
  tells them apart. A signed refusal would show only what was true when it was signed. With a last round, *dead* is that proof.
- **`not_logged` is as of the leader's look.** A request of the earlier process that is still waiting in another gateway, for at
  most 10 s, can be logged afterwards if the shard starts to take spends again. [An attempt to fix that failed](held-request-is-certified-after-a-refusal.md).
- **`not_logged` and *accepted* are unsigned.** Five seats' signatures of a mark could prove an acceptance. That is possible, and not done.

## Why the promise checker missed it

It judged each refusal within its own request, and called a binding unsigned only if every request for it was refused. Its new rule
`denied` fails a record in which a spend is refused after any client has held the round that certified it, or a state is called
unspent over 5 s after. `bench` tells its client that all spends are new, so it records a refused repeat as *unknown*.
