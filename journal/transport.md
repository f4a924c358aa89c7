# Moving a witness to seven certifiers

## The problem

At peak a leader sends about 55 MB of witness to each of seven certifiers every second, and the round cannot be certified until five have it. The aim was 60 ms for the lot. On the same links, a vote of 100 bytes must not wait behind that.

## What was built

One TCP connection for each peer, direction and lane, under TLS 1.3 pinned to the roster's keys. A message's bulk is handed to TLS as it is, and a broadcast shares one copy.

gRPC and QUIC were not tried. Streams on one HTTP/2 connection still share a socket buffer, so a vote would queue behind a witness; separate connections make the kernel keep them apart.

## Measurements

`GOGC=3000 go test ./internal/cluster/transport -run xx -bench Witness -benchtime 20x`: 32 parts to seven receivers on loopback, all in one process. 32 cores of Emerald Rapids, **busy** (load average 50 to 68). Three alternating runs. CPU is user plus system time for both ends, for one broadcast.

| Under TLS | Time, ms | CPU, s |
|---|---|---|
| No buffer: a system call for each 16 KiB record | 72, 55, 55 | 0.60 to 0.61 |
| 64 KiB buffers | 56, 54, 55 | 0.57 to 0.58 |
| 256 KiB | 55, 54, 54 | 0.55 to 0.57 |
| 1 MiB | 50, 53, 56 | 0.53 to 0.57 |
| 256 KiB, one connection (a later set of runs) | 53, 52, 52 | 0.56 to 0.57 |
| 256 KiB, two connections (alternating with those) | 38, 36, 33 | 0.57 to 0.63 |

With Go's default collector setting, the one-connection version took 69 to 76 ms on a quiet machine. Its profile: system calls 27%, copying 17%, encrypting 16%, decrypting 14%, zeroing new buffers 4%.

- **A wrong guess:** that 16 KiB system calls would be the wall. Batching them saves about 7% of the CPU and almost no time. 256 KiB stayed; 1 MiB is no clear gain for four times the memory.
- What binds is one core for each connection, copying, encrypting and writing in turn. So the burst lane has **two connections**, and a part goes to the shorter queue. That is 16 ms off each round for about 8% more CPU in the transport. The price is that parts may pass each other, which the simulation now does too. The one-connection version is commit fd5949e.
- Pooling receive buffers was left alone. It could save at most the 4% spent zeroing, and every handler would have to say when it is done with a message.

None of this was measured on a real network, where the link will bind first.

## Dead links

TCP notices a silent peer after minutes. Both ends therefore send a heartbeat every 500 ms, and hang up after 3 s without one. A killed process is noticed at once, because its kernel closes its sockets.

The first plan was to drop a message at once while its peer is known to be down. That loses the replies to a node that has just restarted and asked something. Instead messages wait for the next dial, at most 200 ms away, and a connection *from* that peer starts it immediately.

## A bound on what waits for the receiver

The node's loop has one queue of 4,096 callbacks, which bounds no bytes and lets one peer fill it. Each connection may now have 64 messages ([256 from a gateway](overload.md#forgeries-in-an-overload)) or 16 MiB in that queue. Past that it is not read, and TCP pushes back on that sender and lane alone.

That budget first belonged to the connection. It now [belongs to the peer](peer-limits.md).
