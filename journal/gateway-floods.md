# Charging for memory before it is taken

**The problem.** A gateway limited requests, but a request counted only once it had been read. Forty connections with unfinished HTTP/2
bodies and no token took 5.3 GB. A caller over its rate was refused for ever, at up to eight cores.

**Decision.** Keep `net/http`, and put two tolls round it. A connection pays from its accepting (`connections.go`), and a call pays from its
headers (`door.go`). The prices are fixed estimates, and a caller's budget follows from its rate, so there is no new setting.

## Figures

One local network on a shared 32-core machine, with a load average of about 25. Honest clients held a token and sent 5,000 spends a second for
8 s (2,000 in the header floods), and all were certified in every run. The flood had no token. One run each. Cores include the honest load.

| Flood | Peak MiB, c481835 | Now | Cores, c481835 | Now | Honest p99 ms, c481835 | Now |
|---|---|---|---|---|---|---|
| 40 × 1,024 unfinished bodies of 60 kB | 5,303 | 257 | 4.6 | 0.9 | 1,119 | 1,019 |
| 9,000 idle sockets | 236 | 232 | 0.9 | 0.8 | 1,011 | 1,021 |
| 9,000 dripping headers | 282 | 275 | 1.1 | 1.0 | 1,014 | 1,016 |
| 9,000 × 19 kB of tiny headers | 6,251 | 1,270 | | | 1,260 | 1,014 |
| 9,000 × 4 kB of tiny headers | 1,247 | 1,087 | | | 1,009 | 1,014 |
| 16 streams of empty requests | 135 | 111 | 7.9 | cut off | 1,016 | 1,021 |
| 16 streams of lookups, never read | 603 | 108 | 1.9 | cut off | 1,011 | 1,016 |
| 16 streams of probes | 169 | 110 | 6.0 | cut off | 1,014 | 1,011 |
| 64 callers of `Consistency` | 313 | 310 | 3.2 | 1.9 | 1,011 | 1,021 |
| 8 slow audits | 285 | 116 | 0.8 | 0.6 | 1,011 | 1,016 |

Beside the slow audits, an honest one was refused before, and took 0.3 s now. An HTTP/1.1 stream whose client dropped every packet freed its
token's place in 17 s. On c481835 it had not after 35 s, when I stopped waiting.

| Gateway µs, three alternating runs | c481835 | Now |
|---|---|---|
| A call over HTTP/2 and TLS | 209, 171, 196 | 200, 180, 193 |
| A spend on a WebSocket with TLS | 56, 50, 54 | 50, 51, 52 |

## Choices

- **Drop an old stranger; never refuse a new one.** The old bound on connections from one address was itself the lock-out: behind a proxy,
  16,384 idle sockets shut out every token. The nodes' own port has the same rule in `transport/lobby`, which was written at the same time.
  That counts slots and this counts bytes, so they share only the meaning of a host.
- **Bodies over 4 KiB are few, not banned.** No real call is that large, but 64 KiB is the released limit. Charging every body of unknown
  length for 64 KiB would have charged each gRPC call for it.
- **An HTTP/2 answer is flushed before its charge is refunded.** The server writes it after the handler returns, so a client that grants no
  window would hold calls for free. That costs a frame, so a token's plain calls within its rate skip it. They can leave 50 s of that rate
  unread, about five times the token's budget.
- **Hanging up spares a connection that another token uses,** or one flooder behind an HTTP/2 proxy would cut off everyone. `/ping` and
  preflights carry no token even from a client that has one, so they are served when their address is over budget.
- **A ping has 10 s,** not 2 or 3. It may queue behind answers on a slow link, and a write is allowed that long.

## Wrong guesses

- I set `TCP_USER_TIMEOUT` on the listener, for its sockets to inherit. `Serve` then failed, probably because Go listens with Multipath TCP.
  It is set on each accepted socket.
- I let a connection send 4 KiB free, to cover a TLS hello, and charged 32 bytes for each further one. The 19 kB flood still reached
  2,646 MiB. The hello is now settled apart, 1 KiB is free, and a byte costs 64.
- A test expected under 1,000 connections to survive and got 1,009. The bytes sent behind a first request had been forgiven with it. Under TLS
  that could be a whole record, so such a connection is now closed after its answer. The test now sends the two apart, and another covers this.

## Left

A budget bounds what is live, and the collector leaves room for four times that, so a flood that churns still shows as over a gigabyte.
TLS handshakes, HTTP/2 pings, `/ping` and the explorer's files are bounded in memory but not in processor time. A client that shares a flood's
address must show its token before the flood has replaced all its connections: 8,192 idle ones, or about 300 with the largest headers.
