# A gateway whose link is full of packets serves nobody

**Found by** the author of [the link's controller](../full-link.md), a model. **It is fixed while the Hellos leave the link some room, and its queue is short.**

**How it shows.** In the simulated town, with a link of 2,000 packets a second and three times its capacity offered, none of 13,648 requests was served. It is worse than we had thought: twenty seconds after the load fell to half of capacity, still none was. The model's TCP never gives up a connection, so a real link may recover sooner. It was not run on real processes.

**Cause.** Phones that lose their Hellos repeat them and turn to HTTPS. That traffic alone keeps the inward side full. So few requests get through that the gateway never finds the link full, and it refused one.

**What was tried.** Before building a better sign, we gave the gateway a perfect one: a patch that refused Hellos and handshakes by the clock. One run each.

| Refused | From | Served in the crowd's last 10 s | Afterwards |
|---|---|---|---|
| 90% | The crowd's first instant | 0 | None |
| All | The crowd's first instant | 2,745, all on open streams | All |
| All | 6 s later | 0 | None |

So a gateway would have to refuse nearly everyone before it had any sign, and once the link has collapsed, nothing that it can say gets through often enough. We gave up there. What is left to try is in the clients: a phone that hears nothing would have to back off, and not add a handshake. That would slow every phone whose network blocks UDP, and released SDKs would not do it.

**Later.** Phones that back off and make no handshake [did not cure it either](../client-load.md#a-link-that-is-full-of-packets).

**The cause, again.** Counting the packets that got through showed it. A dropped packet costs this link nothing, so the link recovers if each phone is turned away by the first of its packets that arrives. Two things broke that. A phone that had lost three Hellos stopped sending them, and took six packets to be refused by HTTPS. And a full queue each way made the round trip 134 ms, so every phone sent its second Hello, which was due at 125.

**Fix.** A gateway [finds a surge in half a round](../full-link.md#finding-it-full). A phone waits 150 ms, and sends up to four more Hellos while its handshake is being opened. So the cure was more Hellos, where we had guessed fewer.

| Second Hello, ms | More Hellos | Runs of three that served 34 to 42% of capacity |
|---|---|---|
| 125 | None | 0 |
| 125 | Without limit | 1 |
| 150 | None | 0 |
| 150 | Two | 3 |
| 150 | Four. **Chosen,** as it recovered sooner | 3 |

The rest served nobody. A lost Hello now costs 25 ms more. Full Hellos in place of empty ones would win that back, but a link full of bytes then served 5%, against 84%. Never turning to HTTPS also worked, and would fail phones whose UDP is blocked.

**On real processes** it is weaker. `tbf` passed 2,000 packets a second each way, certification took 1.5 s, and `bench`'s phones, none of them impatient, shared three crowded cores with the network. One run each:

| Queue | Spends offered a second | Certified a second | Calm after |
|---|---|---|---|
| 70 packets | 900 | About 190, after 7 s of draining | 1 s |
| 70 packets | 1,050 | 20: the drain took all 20 s | 7 s |
| The same, with HTTPS after 1.5 s and not 0.6, and the first rate no lower than the load before | 1,050 | 20 | 4 s |
| 330 kB, which is seconds of small packets | 1,050 | None | Not in 12 s |

## Recovering

At five times its capacity, the simulated link gets 1,750 first Hellos and 550 packets of handshakes a second, and passes 2,000. No rule at the gateway can serve anyone then. But the link stayed collapsed after the crowd had gone, for two reasons.

- **The gateway often never found it full.** It believes only 300 trips a round, and a collapsed link passes about 100. So each Hello that arrived drew a Key, and no phone was turned away. Fewer trips now do if three rounds of requests are stuck in flight, which no caller can arrange. The verdict also stands while Requests are lost, and the rate starts from the load before the queue.
- **Abandoned ClientHellos were repeated.** A closed socket goes on sending what it holds. The Go SDK now resets a connection whose handshake has not finished. The TypeScript SDK leaves handshakes to its platform's `fetch`, and does not. This was seen only in the model of TCP.

Percent served from 16 to 18 s after a crowd of eight times capacity, with timeouts of 8 s. Three runs each:

| | Served |
|---|---|
| Only the reset | 0, 0, 0 |
| Only the gateway's rules | 25, 19, 52 |
| Both | 99, 86, 98 |

Racing Hellos without limit gained under a second. Raising an idle link's rate by half in a round, not a fifth, gained nothing in six runs.

## Real processes, again

Local networks have no `ca`, so their phones sent Hellos of 800 bytes, where a deployed network's have 256. At four times the capacity of 20 Mbit/s, those alone overfilled the link. Phones now send short ones to `http://`. That mends the trial, and no deployed network. Such a link then certified 710 to 840 spends a second of 3,000, from the seventh second, and was calm at once. That is one run, with no impatient users.

In `benchmarks/run`'s cases, a fifth of the users tap again each second for 15 s. `link-bytes-phones`, with its capacity given as 750, went from 2% of that to 36%, and was still not calm 12 s after. `link-packets-phones` gave no figure: on three cores shared with the network, `bench` sent a quarter of its load in 26 s, and we stopped the run.

**Still open.** Nobody is served while first Hellos alone overfill a link, and calm comes 12 to 18 s after, not 5. A slower path has the same cliff that 134 ms had.

**Tests.** `TestALinkThatIsFullOfPacketsKeepsServing` and `TestALinkThatHasCollapsedRecovers`.
