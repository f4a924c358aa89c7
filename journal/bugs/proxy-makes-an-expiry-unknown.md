# A proxy turns a proved expiry into *unknown*

**Found by** a tester (a model), on real processes.

**How it showed.** Single calls go through either shipped proxy to four gateways, and a shard is killed. Its accepted spends end *unknown*, in Go and TypeScript. Direct clients get a proved *expired*.

**Cause.** An SDK confirms an expiry by a lookup at the same URL, which it takes for the same gateway. The proxy gives that to any gateway, and only the one that took the spend has its proof.

**Fix.** A seat keeps the proofs that it has carried. A gateway that has none for a lookup with a minimum round asks the seats for theirs, in the first 30 s or 15 rounds after the shard lost its leader. No SDK changes.

Sending each absence proof to every gateway would also have done, but costs every spend, on a sound network too.

**Tests.** `TestAnyGatewayConfirmsAnExpiryThatTheSeatsHaveProved` and `TestAGatewayWithNoProofGetsTheOneThatTheSeatLastCarried` failed before. The second has since become `TestAGatewayWithNoProofGetsTheOneThatTheLeaderLeftWithTheSeat`. Through HAProxy, 14 of the tester's 60 calls had ended *unknown*. Neither test has an SDK in it, so `TestADeadShardsSpendsExpireWithAProofBehindAProxy` was later added to play that script. With the fix undone, all 60 of its spends failed.

**Cost.** About 16 MiB at a seat. Such a lookup that no seat can answer is refused 0.8 s later. An earlier release's seat ignores the request.

**Limit.** The second gateway does not know the spend's deadline, so it [waits for the shard's last](rivals-gateway-says-not-pending.md). That is at most as many rounds later as the shard had undecided when it died. An SDK waits 2 s and a round.
