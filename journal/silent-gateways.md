# Not waiting for a silent gateway

**The problem.** On 64 machines, a gateway whose machine went silent gave a p99 of 2.7 to 2.96 s, against a limit of 3. Its clients
took 2 s to hang up. Hanging up sooner would cost a phone with a long round trip every connection that it made.

**Decision.** Separate trying elsewhere from hanging up. The first can be quick, since being wrong costs one duplicate, which the
leader joins to the original. The second stays at 2 s. The rule is in [docs/reference/api.md](../docs/reference/api.md#busy-slow-and-silent-gateways).

## What triggers a second try

| Option | Verdict |
|---|---|
| A spend has waited longer than usual | Dropped on paper. It cannot fire before 1.3 s, so a spend that never arrived takes 2.6 s, and slow certification would double the load |
| Faster heartbeats from the gateway | Dropped on paper. They give no round trip, and single calls have none |
| Nothing heard from that gateway on *any* of the process's connections | Dropped. It would spare `bench` false alarms that real terminals would have |
| **A probe is overdue by this connection's own round trip** | Chosen |

The round trip is a decaying maximum, not TCP's mean and variance: a busy connection is seldom probed, and one late reply should count
at once. Go's HTTP/2 does not show its pings, so the client watches the socket's reads and knows when the transport will have pinged.
A browser has no pings at all, hence `GET /ping`.

## Figures

Three gateways, one shard and `bench` on 8 cores of a busy 32-core EPYC virtual machine, over TLS on loopback. 4,500 spends a second
for 11 s, four fifths as single calls, on 150 connections. One gateway got SIGSTOP after about 5 s. Without the fault, p99 was 1.05 s.

| | Worst second's p99, ms | Longest wait, ms |
|---|---|---|
| Before, three runs | 6,594; 2,836; 6,696 | 7,017; 6,604; 6,807 |
| After, alternating with those | 1,095; 1,105; 1,098 | 1,135; 1,146; 1,129 |
| After, stopped at five points 0.2 s apart | 1,308; 1,469; 1,100; 1,085; 1,402 | 1,400; 1,523; 1,168; 1,145; 1,483 |

The middle row flatters: the stop came early in a round, so the second tries made the same round. The last row shows the true cost, up
to 0.5 s. The histories of the middle row passed the checker. None of this has been run on separate machines.

Requests that the gateways answered, beyond those that `bench` made, on the same 8 cores:

| Load | Extra requests |
|---|---|
| Every certificate 3 s late | 0 of 42,382 |
| 150,000 a second on streams, with 60% refused | 0 of 1,591,611 |
| 22,000 to 30,000 a second, mostly calls: `bench` and gateways out of CPU | 0.02%, 0.2%, 3.0%, 2.1% |
| The same before the change, at 30,000; one run, which collapsed | 15%, probably from hanging up |

## What went wrong

- **A failover shook hands once for each waiting call.** Go's transport dials for every request that finds no connection, and learns only
  afterwards that HTTP/2 needed one. That was so before too, and probably explains waits of over 6 s in the first row. A limit of one
  dial cures it, but would make calls through an HTTP/1.1 proxy take turns, so those have a transport of their own.
- **Dialling put off the verdict.** Each new connection restarted the probe's clock. A stopped process still accepts connections, so a
  client that dialled it steadily never found it silent, and waited 5.8 s.
- **The first version moved a client as soon as it saw silence.** A false alarm could then move it from a good gateway to the dead one. It
  now moves only to a gateway that has answered.
- **A client short of CPU blamed the gateway.** The check already waited longer if its timer was late. But Go runs a timer's goroutine
  ahead of the queue in which the reader is stuck, so it never was: 13%, 16%, 9% and 2% of requests went twice. Yielding first gave the
  third row above, in alternating runs.

## Full links

On separate machines, second tries made a general overload worse. Two gateways both had saturated links, with queues of seconds and some
loss, and were offered 200,000 spends a second on 5,300 WebSocket streams. Of 3.0 million spends, the client without second tries got
2.5 to 2.7 million certified, and the one with them 1.7 to 2.0 million. The gateways saw about a quarter more spends than were offered.
A full link looks like silence, so everything went again through the other gateway, whose link was as full.

`client/saturation_test.go` models this on a simulated clock: 160 streams, 800 spends a second for 15 s, and for each gateway one queue
of 1,500-byte packets with 3% loss. The links can carry about 90% of the load in the first column, and 70% in the others. Each cell is the
share certified, then the spends that reached a shard beyond those offered: medians of three runs, with the options behind switches.

| Client | Queue of 50 ms | Queue of 200 ms | Queue without limit |
|---|---|---|---|
| No second tries | 98%, +63% | 49%, +175% | 37%, +223% |
| Second tries, as they were | 80%, +172% | 29%, +281% | 32%, +314% |
| A. A late greeting from the second gateway puts the try off by as much | 81%, +166% | 33%, +247% | 34%, +295% |
| B. After a false alarm, a probe gets 1 s, for 10 s | 84%, +166% | 32%, +263% | 31%, +319% |
| C. After a false alarm, no second try for 10 s | 90%, +129% | 35%, +255% | 31%, +309% |
| D. Any byte is a sign of life | 94%, +90% | 77%, +86% | 100%, +0% |
| A, B and D | 97%, +70% | 82%, +72% | 100%, +0% |
| C and D | 98%, +67% | 80%, +77% | 100%, +0% |
| **As built: D, and B with 2 s** (five runs) | 98%, +66% | 80%, +73% | 100%, +0% |

D does most, and beats having no second tries, because it also stops the client from hanging up on a message that is still arriving.
The 2 s stand in for C because a TypeScript call never hangs up, and must still get away. A was dropped: it gained little, and would
slow a real failover, when thousands of handshakes make greetings late. A false alarm is remembered by its own stream, or for single calls
by its own gateway, so that one bad connection does not slow a whole process's escape.

The model has no congestion control, and no limit towards the gateway. The change has not been run on separate machines.

## Going home

A client's home is the gateway that it was dealt. Returning blindly would cost a request half a second each time that home was still
down, and 4 s if it was up but cut off from a shard. So the client first asks for its status, off the path of any request. A stream moves
as it does for silence, but sends nothing twice: the old connection stays until it has answered what it holds.

## New phones

The suspect was the budget of extra tries, which starts empty. It was innocent: it limits tries beside a slow gateway, and silence is free.
The cause was that a new phone knows no round trip, so over HTTPS it took 1.3 s (TypeScript: 1.5 s) to find a gateway silent, and so did
every later phone that drew the same one. On a simulated clock, with a 60 ms round trip and one of two gateways lost, p99 was:

| | Killed | Frozen | Takes no connection |
|---|---|---|---|
| Datagram, 1% loss; unchanged | | 1.73 s | |
| Go on HTTPS, before | 1.23 s | 2.23 s | 2.47 s |
| Go on HTTPS, with the race; seven moments of loss | 1.23 s | 1.51 to 1.72 s | 1.51 to 1.72 s |

A TypeScript phone's worst case went from 2.73 s to under 2. The model of HTTPS has no packet loss.

| Option | Verdict |
|---|---|
| Credit for one extra try at the start | Dropped on paper. It fires after 1.3 s, and slow rounds would double the load |
| A shorter first grace | Dropped on paper. Every phone on a slow link would send its spend twice |
| **Dial the next gateway after 400 ms, and send over the first connection to be ready** | Chosen. A round trip over 200 ms costs a second handshake, and nothing is sent twice |

`fetch` hides its connections, so TypeScript races pings, and sends again only if the later ping is answered first.

## A lock across a fetch

A Go stream held its lock while it fetched a new committee. That showed as a test that hung once in 35 runs: a simulated clock stands still
while anything waits for a mutex, and a randomly timed review sometimes did. In use, a gateway that hung there stopped failover for 6 s.
Answers now take the lock one by one, after their round is verified. `test/bubble` names such a hang.

## What is left

- The TypeScript SDK and Go's gRPC streams see only whole messages, so on full links they get about row C, which is still worse than no
  second tries. Smaller messages from a gateway whose writes are slow might give them D.
- A gateway that dies within 10 s of a false alarm costs that connection 2 to 2.5 s.
- If the second gateway is silent too, that try is not itself hedged, and waits for the 2 s or for its dial to time out.
- A gateway that answers probes but has lost its shards is found only by its refusals, after 4 s.
- A lone spend from a browser costs its gateway about one more HTTP request, by estimate. Node's `fetch` speaks HTTP/1.1, so there
  the probe takes a second connection.
- A gateway that is cut off from every node still answers probes, and holds accepted spends. A new phone waited 13 s for one.

## A gateway that hears but cannot send

Each end dials its own connections, so a wrong egress rule left a gateway hearing every status and round while nothing that it sent arrived. It held each spend for 10 s, and a phone took 11 s to be certified elsewhere. A gateway now polls every shard's replicas, as it did shard 0's. A shard none of whose replicas has answered for 3 s has no leader, so 4 s later its requests are refused at once, and clients take under 2 s. Judging by unanswered spends was rejected, as a shard with hung disks looks the same and is no better through another gateway. One replica's silence is not enough either, since a busy leader can be that late.
