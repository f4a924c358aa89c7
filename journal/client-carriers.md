# How spends and proofs travel between clients and gateways

At peak, 4,000 streams carry 150,000 spends and 45,000 lookups a second, each sent at its own time, with about 1 KB of
proof back for each. Gateway and client together can afford about 70 µs of CPU a spend, kernel included.

**Decision.** Connect on `net/http` serves gRPC and HTTP/JSON from one `.proto`. The stream's messages also travel over
a WebSocket, which the Go client uses by default: 44 to 58 µs a spend for both ends, against 96 over gRPC.

Figures are from a 32-core Emerald Rapids virtual machine (2.3 GHz, Go 1.26), over loopback. They are CPU time from
`getrusage`, and a spend's includes its 0.3 lookups. Only the first table is from a quiet machine. During the others the
load average was between 18 and 190, and the same build varied by a fifth from run to run.

    GOMAXPROCS=8 go test ./internal/gateway -run '^$' -bench Streams -benchtime 1x -connections 4000
    GOMAXPROCS=4 go test ./internal/gateway -run '^$' -bench 'Calls|JSON' -benchtime 1x

The gateway runs in its own process, in front of a shard that hands out ready-made proofs of depth 23. The client
verifies every proof, and signs nothing.

## The carrier

Before any gateway existed, a throwaway echo server compared the bare transports: 1,000 connections, 37,500 requests of
170 bytes a second answered four times a second, and 11,250 small ones answered at once. One run each.

| Server | Client | Server, µs a spend | Client | Both |
|---|---|---|---|---|
| WebSocket (gorilla) | the same | 16.3 | 17.8 | 34 |
| grpc-go's own transport | the same | 22.6 | 28.2 | 51 |
| Connect on `net/http` | grpc-go | 31.2 | 30.2 | 61 |
| Connect on `net/http` | the same | 43.7 | 36.2 | 80 |

grpc-go's transport would have fitted the budget, barely. But it cannot serve JSON or the explorer, so one port would
need a multiplexer in front of two servers, and browsers cannot do bidirectional gRPC and need the WebSocket anyway. So
grpc-go is only a test dependency, and its server was not kept.

Both remaining carriers are in the product (`client.Options.Carrier`). With the real gateway and client:

| Carrier | Streams | Gateway, µs a spend | Client |
|---|---|---|---|
| WebSocket | 1,000 | 25.8 | 28.4 |
| WebSocket and TLS | 1,000 | 27.7 | 30.0 |
| gRPC | 1,000 | 50.8 | 45.4 |
| WebSocket, one dispatcher | 4,000 | 19.5 | 24.5 |
| WebSocket, two dispatchers, two runs | 4,000 | 20.8, 26.1 | 26.9, 30.0 |
| WebSocket and TLS | 4,000 | 22.2 | 27.2 |
| gRPC | 4,000 | 48.6 | 48.4 |

In the 4,000-stream profile, system calls are 35% of the gateway, Go's scheduler 19% and the dispatcher 14%. In the
client, system calls are 34% and verifying 17%. Encoding answers is 3% of the gateway: each is written straight into the
stream's next message, and read in place. The next step would be a loop over `epoll` of our own, to save the wake-up and
the empty read that follow each request. It was not tried.

## Sharing writes

A write costs more than all else that is done for an answer, so answers wait for each other. But the headline is a p99,
which the oldest spends of each round decide.

The first idea was to send at once any answer whose request is about a round old. It was dropped on paper: some 40% of a
round's proofs are that old, and all of them once certification is slow. Instead, as proofs arrive oldest first, each
waits for half of its lead over the round's oldest, up to 200 ms. A stream with nothing else pending never waits.

| 4,000 streams, two runs each | Gateway, µs a spend | Client | p50, ms | p99, ms |
|---|---|---|---|---|
| Nothing waits | 27.7, 37.6 | 29.9, 37.6 | 943, 912 | 1,270, 1,200 |
| Notices and proofs wait (chosen) | 20.8, 26.1 | 26.9, 30.0 | 1,015, 960 | 1,315, 1,204 |
| Lookups also wait 50 ms | 23.2, 22.6 | 27.8, 27.2 | 965, 969 | 1,215, 1,322 |

The shard's own schedule puts the p99 at 1,200 ms, and every run above that had an overloaded machine. Waiting saves
about 15 µs and adds about 60 ms to the median. Holding lookups saved nothing that these runs could show, so they go at
once. Each variant is one line: `hold = 0` in `outbox.deliver`, or `briefHold` for `wire.Proof` in `takeAnswer`.

## Single calls

| A spend as one call, two runs each | Gateway, µs | Calls a second for each gateway core |
|---|---|---|
| HTTP/1.1 and JSON, connection kept | 81, 87 | about 12,000 |
| The same with TLS | 84, 73 | about 12,700 |
| A new TLS connection each call, resumed | 506, 450 | about 2,100 |
| A new TLS connection each call, full handshake (P-256 certificate) | 555, 502 | about 1,900 |
| The Go client: HTTP/2, TLS, protobuf, 500 connections, each call open for a round | 153, 167 | about 6,200 |

The JSON calls are answered at once by the shard, 64 at a time, so their row leaves out the cost of holding many open.
The Go client's side of the last row is 132 to 145 µs. So 120,000 single calls a second should need about 19 cores of
gateways and 17 of clients, which is a projection. That profile is flat: HTTP/2's goroutines, allocation and the
collector. `GOGC=400` gave 5%. Two guesses were wrong: that protobuf on HTTP/2 would beat JSON on HTTP/1.1, and that
resuming a TLS session would save most of a handshake.

[single-calls.md](single-calls.md) has what was later done to make them cheaper.
