# Making a single call cheaper

**The problem.** A burst of single calls stalled gateways on virtual machines for up to 8 s, unless the operator had set transparent
huge pages to `always` ([scale-out.md](scale-out.md)). A waiting call held about 20 KB, and the collector leaves room for four times that.

**Decision.** Keep `net/http`. Ask for huge pages from inside the process, join HTTP/2's writes, and keep waiting stacks small.

## Figures

One gateway and `bench` had 3 cores each of a 32-core EPYC virtual machine, whose huge pages were set to `madvise` and whose load
average was 17 to 27. They ran 11,000 spends a second for 12 s, all as calls on 364 TLS connections: one gateway's share of the peak.
Old and new alternated. A call is a spend or a lookup.

| Three runs each | Before | After |
|---|---|---|
| Gateway, µs a call | 121, 117, 108 | 90, 82, 86 |
| Gateway, thousands of page faults | 271, 267, 230 | 12, 12, 12 |
| Gateway, peak MiB | 986, 976, 836 | 702, 789, 820 |
| `bench`, cores | 1.56, 1.47, 1.39 | 1.19, 1.04, 1.18 |
| p99, ms | 1,193, 1,198, 1,119 | 1,085, 1,083, 1,096 |

The new build also had changes to the shards, so that p99 is not all ours. An earlier set, with fewer of those, gave 136, 129 and 134 µs against
101, 101 and 118, and p99s of 1,244, 1,216 and 1,165 ms against 1,155, 1,193 and 1,428: less CPU, and no clear change in the tail. This
machine never showed the stall of several seconds, so its cure is inferred from the faults.

## What was done

- **Huge pages.** Go has no setting for it, and maps its heap afresh as it grows, which loses any earlier advice. So the process allocates
  4 GiB without touching it, advises that, and frees it. The first version took one block, which the runtime would have cleared whole had
  any page of it been used before. Alone, this cut the faults twentyfold and CPU by no more than the noise: the host still has to find memory
  for each page's first touch.
- **Joined writes.** Headers and body were separate writes at both ends. Holding writes for up to 1 ms took the gateway's time in the
  kernel from 36 and 38 µs a call to 27 and 21. HTTP/1.1 and WebSockets gain nothing, and are not held.
- **Small stacks.** Plain protobuf calls skip the RPC library. That alone left each stack at 8 KiB, because hashing the state ID under a
  1.2 KB frame grew it before the wait. Moving the hash halved a gateway's stacks, from 112 MB to 50. In the client, the first version of the
  second try seems to have pushed stacks past 8 KiB: copying them took 18% of `bench`, and 4% once the request was on the heap.

## What was not

| Option | Why not |
|---|---|
| Room for twice the live heap, not four times | Peak memory fell to 500 MiB, but p99 was 1,293, 1,382 and 1,221 ms beside that earlier set. `GOGC=200` gives about the same, for a machine with huge pages set to `never` |
| Another write scheduler | Go's walks every open call on a connection for each frame, which is 7% of the gateway. The hook to replace it is deprecated |
| grpc-go's transport | It would need a second server behind one port, and help only clients that speak gRPC. Not measured for calls |
| Touching the heap at start | Every idle gateway would hold a gigabyte, and the runtime would give it back |
| Not verifying a proof to spell out its round | 4 to 7% of the gateway, but it needs a second parser of proofs |

What remains is mostly `net/http`: a 4 KiB buffer, a goroutine and two timers for each call, and hand-offs between four goroutines.
