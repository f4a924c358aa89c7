# A request for a stream could take for ever to arrive

**Found by** the clients' tester (a model).

**How it showed.** A `WatchRounds` that stopped after two bytes was still held after 161 s.

**Cause.** The guard cleared the read deadline of every stream before its request was read. `Audit`, gRPC's health watch and a refused `Exchange` over HTTP/1.1 were held too.

**Fix.** It clears it only for `Exchange` over HTTP/2. The server drops it by itself at a body's end, and for a WebSocket.

**Tests.** `TestARequestForAStreamHasNoLongerToArriveThanAnyOther` fails without it. `TestAWatchOutlastsTheTimeToSendIt` guards the other side.

**Cost.** None.
