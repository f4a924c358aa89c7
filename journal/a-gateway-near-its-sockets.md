# A gateway's time, brought nearer to that of its sockets

**The problem.** Gateways took a fifth of the servers' time on streams, a phone added 77 µs there, and links between nodes took 21. The aims were half for streams, 0.75 of the seventh release (d23a4452) for a phone, and cheaper links.

**The result.** All three are missed, the last by choice. No single item is left that would close a gap.

| A gateway's µs a spend, three runs in turn | d23a4452 | Before these changes | Now | Of d23a4452 |
|---|---|---|---|---|
| Streams, 14,000 a second | 30.1, 30.7, 29.6 | 24.2, 22.3, 22.3 | 19.9, 18.9, 19.0 | 0.64 |
| Their lookups' median, ms | 20, 22, 18 | 27, 24, 23 | 22, 20, 20 | |
| Phones by datagram, 6,500 a second | 89.0, 87.1, 89.2 | The same, in other runs | 74.4, 74.8, 74.9 | 0.84 |
| Their lookups' median, ms | 25, 26, 25 | | 24, 24, 23 | |
| Phones without IFMA, 4,000 a second, one run | 150 | | 118 | 0.79 |

## Method

One shard, one gateway and `bench` shared four virtual Xeon cores with IFMA, with data in memory and no TLS to clients. Other tenants took up to a third of the cores' time, and the machine counts no instructions. So small gains come from `perf` profiles, with the kernel's share as the yardstick. "Now" also has the reserves and the other changes of the same day.

Four busy cores hide the cost of waking idle ones. In [the run at full size](where-the-time-goes.md), a gateway with eight cores took 47 µs a spend: 24% in system calls, about 20% in the scheduler, and much of the rest waiting for memory. That profile chose the changes. They have not been measured there.

## The roofline

In µs a spend on these cores, with its 0.3 lookups. The floor is what the kernel and the cryptography took in the profiles.

| | Streams | Phones |
|---|---|---|
| Clients' sockets: 0.8 reads and 0.4 writes; or 2.6 datagrams in and about 3 out | 6.0 | 12 |
| The link from the shard: the kernel and AES | 1.0 | 1.0 |
| The state's hash, and copying its proof twice | 0.8 | 0.8 |
| X25519, at 9 µs a request | | 12 |
| HPKE's hashes, and AES-GCM | | 4 |
| The token's signature, in batches of 256 | | 3 |
| **The floor** | **8** | **33** |
| Paid by the second, for 50 polls of the seats and their wake-ups | 5 | 10 |
| The rest: dispatch, admission, tokens' limits, allocation | 6 | 32 |

Half of 23 would leave 3.5 µs above the floor, which is less than the polls alone take at this rate. They cost about 0.08 of a core at any load, so a gateway at the peak pays half as much for them as here.

## What was kept

### Streams

| Change | Gain by itself |
|---|---|
| A worker for each 128 waiting streams, where there was one for any. Each prefetches the next stream's objects. Fewer readings of the clock | About 1.8 µs |
| A lookup's proof is read for its leaf, and no longer verified, to decide whether it needs a confirmation | 1.1 µs |
| The dispatcher prefetches requests, sinks and the place of each answer. An open table of its own replaces its map of states | About 1 µs: a sixth of the dispatcher |

A false claim of a leaf fails at the client, with or without a confirmation. So verifying it bought nothing.

A task can still block, as a write to a deaf client does. After 2 ms of waiting, the queue stops counting its busy workers, and staffs itself as it used to. gRPC's writes always block, and say so beforehand.

### Phones

| Change | Gain by itself |
|---|---|
| The socket is out of Go's poller, and waits on a `sys/bell` | Threads' sleeps fall from 0.8 a spend to 0.25, and the scheduler from 7.8 µs to 3.5 |
| Opened requests wait until their dispatcher wants them, so their tokens are checked together. Key exchanges go in whole groups of eight | Signatures fall from 7.9 µs to 5.6 |
| 64 exchanges share one inversion, and the ladder multiplies by a24 as a small number | 10.7 to 9.3 µs an exchange; with AVX2, 38 to 36 |
| A new device is one allocation, the one that it replaces is prefetched, and a token's header is read once | About 2 µs |
| The table's sweep reads only the exchanges whose time has come. A cookie is one block of SHA-256 | About 1.3 µs; 0.6 |
| Lookups are submitted apart from spends, and first. One reader keeps its turn while it keeps up. A socket with one address sends and gets no local address | No time that could be told from noise. Lookups' median had risen by 3 ms, and came back |

The price is that a phone's spend may be admitted or refused up to 35 ms later, unless it is prompt or the gateway is behind.

### Refusals

A write costs more than all the rest of a refusal. So after the first, a stream's refusals for overload or rate leave at most every 50 ms. With 400 streams that ignore them, at 50,000 a second, and a build that refuses everything:

| Two runs | µs a refusal at the gateway | Writes |
|---|---|---|
| Before | 12.7, 12.4 | 0.58 |
| Now | 9.3, 10.1 | 0.17 |

The replicas' answers to inquiries add about 0.5. So a refusal costs a tenth of what a spend costs the servers, but half of what it costs the gateway. Two fifths of it is reading the request. Nothing was changed or measured for a refused single call.

## Links: what was not kept

With five seats checking, links are 17% of a profile: the kernel about 5.5 µs a spend, AES-GCM 3.3, CBOR 2.8, copies and clearing 1.8, and packing siblings 1.4.

**Records of our own,** under a key that TLS exports and with the library's AES-GCM, seal bulk from where it lies and open it into its message. That spares four copies of each byte. Links fell from 17.3% of the profile to 16.1%. On three light shards, two pairs gave 374 and 368 µs against 379 and 377. **Under 2% is too little for a record layer that we would have to keep.** It is commit a257d3d8, whose tests were not ported. VAES could save two thirds of the cipher's time on top of that, about 2% more. We know of no well-kept Go library that has it.

**The fixed cost of a shard and a gateway is unchanged.** Three shards and three gateways sent 10,000 messages a second at 7,000 spends. Polls and their answers were 24%, lookups and answers 14%, and echoes 14%. In a light network's profile, links and the scheduler took 45%, with nothing over 5% that code could remove:

| Considered, and not built | Estimated from the profile | Against it |
|---|---|---|
| A codec compiled for each message, in place of CBOR | 4% | A second parser for what liars send |
| One connection for both directions, which spares bare acknowledgements and heartbeats | 4% | Every rule of budgets and silence is by direction |
| Writing a small message from its sender | 3% | Messages that now share a write would not, and the loop would wait for the kernel |
| Polling five seats, and the others if one is late | 3% | A lookup would wait for the slowest of five, not the fifth of seven |

## What would help next

A stream is read every 20 ms because it may hold a lookup, although its spends then wait up to 200 ms for a beat. A client that was told of the beats could hold its spends instead, and would send half the packets. That is about 2 µs at the gateway, and more at the client. It needs a new field in the API, and helps only terminals that spend many times a second.

## Wrong guesses

- **The goroutines and protobuf of a stream are the cost.** They had already gone. Encoding and decoding are 0.3 µs. What was left in our code was mostly waiting for memory, a tenth of a microsecond at a time.
- **Taking the datagram socket out of the poller gains nothing,** as [an earlier trial](gateway-cycles.md) found. It does spare two sleeps in three. That trial's cores were too crowded to show it.
- **Tokens in batches of 256 would cost a third.** They cost 0.7. Lookups cannot wait for such a batch, and the smallest batches still take a third of the signatures' time.
