# An on-sale on real processes

The simulations met the on-sale's marks, and real processes did not. This is what they showed. A model did the work.

**Method.** `benchmarks/run`, with one shard, seven certifiers and the gateway on one core of a busy machine, and `bench` on three. The servers were built with `-gcflags='all=-N -l'`, so that C was small: about 1,500 spends a second by datagram, and 1,100 by calls. **Each figure is one run,** and `bench` kept up in all of them. C includes `bench`'s lookups, and was measured once, so over 100% is possible.

With the gateway on its own core, `bench` needs over nine cores to offer 3.3 C by calls or datagrams, as a fifth of the refused ask again each second. When it falls behind it reads no refusal, holds nothing back, and is still sending the surge 25 s later. That looks just like a gateway that never recovers. Such runs are marked void, and say nothing of the product.

## A surge by datagram: the link rule fired on full cores

At 3.3 C, 33 and 53% of C was certified. A trace showed [the link's limit](a-smaller-rule-for-a-full-link.md) at a third of C, on a loopback. A trip ends when the Request is read, so a queue in the gateway's own socket makes every trip late. Trips now count for nothing while the readers are backlogged. **That run certified 155%,** with refusals at a p99 of 474 ms.

I had first blamed the key exchanges of phones with kept keys, which were 45% of the gateway's time, mostly for requests that it then refused. They are still the floor: a refusal that a phone can believe needs one. Asking for a cookie first only in a flood of junk gained nothing, as a request with no token is then opened twice.

### Counted again, on optimised builds

With all the servers on one core, 10,000, 13,000 and 18,000 phones a second left 3,700, 5,200 and 6,000 certified in the worst 10 s. `bench` was 0.1, 0.4 and 1.7 s late, and the machine's speed varied. Admission refused nothing: the readers' Busy did all the shedding. The gateway's time went 37% on the socket's calls, at about 5 µs for a datagram and its reply, and 31% on opening Requests, at 13 µs each.

- **Phones with kept keys take the room.** Only a Hello can be refused cheaply. At 18,000 a second they were a fifth of the phones, and nearly nine tenths of the Requests that were opened. A crowd with many more of them would overflow the socket, so it must take turns.
- Refusing lookups while the socket is behind certified 5,260 and 3,560 a second, against 5,050 and 6,030, all with `bench` late. It was not kept.
- About 0.2% ended *unknown*. By their rates, those are the spends whose retry or rival was under way when their refusal came, which a record cannot vouch for. So that mark needs quicker refusals, which took 1 to 2.5 s at p99.

C used to be the highest rate that was carried for 10 s. Queues hide an excess for that long, so it is now confirmed for the length of the case.

## A line of patient phones

[Later work](a-line-whose-pace-changes.md) found where most of these losses came from.

3.3 C for 12 s, of which the first 5 s run at half pace and the last 2.5 s wait for proofs. So these shares are lower than a minute's would be.

| Change | No limit: certified; others refused | Two addresses of 6.4 C packets |
|---|---|---|
| The link's limit paces the line (8 s) | 131%; 6% | 69%; 20%, and 80 phones *unknown* |
| The line gives way, and remembers where | 127%; 11% | 75%; 8% |
| It also gives way to a socket that is 117 ms behind. Called phones get a wider forecast. A young line's phones come back sooner | 59%; 0.6% | 41%; none |
| Only at 350 ms, and the line's own backlog turns nobody away. A young line is as it was | 87%; none | 56%; 0.7% |

- **Others were refused by the socket's reader,** for a backlog that was nearly all knocks. Refusing a few hundred Hellos did nothing to shorten it.
- **A line that stops makes its own load.** Phones that are due knock again each second, which keeps the socket behind. So a brief stop no longer cuts the pace that it remembers.
- **Phones repeated 1.4 times each on a link that lost nothing,** as rounds were up to a few hundred milliseconds later than forecast. Half a second more for those who have waited for a turn left 0.9.
- Bringing a young line's phones back sooner cost hoarded lines six points in `turns/crowd_test.go`, and was taken out.

## A surge by calls

3.3 C certified 77%. Most of a call's cost is in reading it, so the gateway never sees much more than its capacity, and the rule for a load that has doubled wanted 8,000 a second. It now also takes a quarter of the forecast. That run certified 84%, which is within the noise. The first seconds still leave 0.1 to 0.5% *unknown*, with refusals up to 4 s late: they stand behind unread calls, and a client holds back only once one has come.

## A dead shard beside a line

Its phones retried 15 times each, and the other shards got 48% of their share in `line-beside-a-dead-shard`. While a gateway has a surge or a line, that refusal now asks for 2 s and not half a second. They get 79%. Six tries still cost half as much again as being served.

## Wrong guesses

- That overload has leaders call their reserves, so that seven seats check where five did. A surge on streams called 3 to 10.
- That the *unknown* on streams was the gateway's. It was `bench`'s rivals, which share one record with the spends that they race. They no longer count.

## Left

On streams, with all the shard's nodes on one core, 3.3 C certified 73 to 101%, and 31% in a run on another machine that we could not trace. Refusals took 0.4 to 2.5 s at p99. Each waits for a follower's word that the state has no accepted spend, or for the leader's queue of signatures, and both had no core to spare.

## On 32 cores, with optimised builds

`benchmarks/on-sale.sh` ran once at 2fd7e0a1, on Zen 3 cores. [The manual](../docs/reference/performance.md#overload) has the marks. None of the misses below has a traced cause.

| 3.3 C or 10 C for a minute | Offered | Refused | Unknown, with rivals | Worst 10 s, % of C | The same, without spends that were refused first | The gateway's peak, MiB |
|---|--:|--:|--:|--:|--:|--:|
| Streams | 1,137,787 | 676,072 | 1,191 | 82 | 70 | 393 |
| Streams, 10 C | 3,557,628 | 3,197,761 | 2,553 | 91 | 50 | 429 |
| Calls | 614,851 | 500,454 | 1,092 | 34 | 27 | 962 |
| Datagrams | 297,090 | 130,671 | 1,306 | 145 | 128 | 410 |

- **On streams, admission swings.** In the seconds that we sampled, the admitted rate ran from 1,000 to no limit, and proofs from none to 22,000. Refusals were slowest in the first 15 s.
- **By calls,** about 1,200 a second were certified throughout, though clients held back four fifths of the spends themselves. The core was full, and the gateway had half of it.
- **By datagram, the search for C went a long way down.** 2,942 a second were tried first, after a rung of 10 s had been carried. Over a minute, 437 spends were refused at 2,009 a second, 1,861 at 1,661, and 25 at 1,510, with the core about 70% busy. Only 1,372 had no refusal.
- **The same search collapsed on a disturbed host.** Offered 1,847 and 2,032 a second, the servers certified 509 and 1,081, with their core 80% busy. Three rungs in which `bench` ran late gave 381 to 810.
- **The line's pace swings.** It went from 1,785 a second to 661 and then 2,838, so the line read 27, 204, 81 and 150 s long within its first minute. Phones that were told a long wait slept through their turns, we suppose, which would explain the 85 s out of order. Each phone knocked 4.1 times and repeated 0.8. That pass was the disturbed one.
- The pass with narrow links was cut off after 15 minutes, most of them spent on that search. It ran later, at a8e32c1e with C set to 1,500: all 297,000 phones were served in 315 s, 42 s out of order at the median and 143 s at p99. The line with no limit beside it took 166 s, and was 6 s and 65 s out of order on a quiet host. So the host was not the cause of that.
- The outage of 10 s at 0.8 C refused 16,210 spends and left 5,225 unknown, of 126,374.
