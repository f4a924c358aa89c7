# A flood hurts its sender

**The problem.** A gateway refused by lot, and so did its share for a flooded shard. At half of capacity, another caller's forgeries or old lookups got up to half of sound spends refused. Wasteful callers were refused first, but only for a second after a shard's last refusal, so each second let the whole flood back in. True spends from a heavy caller were not told apart at all, and nor were a maker's devices.

**Decision.** Three rules.

1. **Refusals fall on the heaviest** (`gateway/fair`). Each request draws a height within its caller's recent cost, and each place that sheds keeps a histogram of heights and cuts from the top. That is max-min fairness at a fixed cost for each request. A wasteful request costs nine. A maker's devices are one caller, and so are all addresses. Within those the same draw is made again.
2. **Waste gets the room that is left** (`admission/waste.go`). Its rate falls by a fifth at each sign of shortage, and grows 2.7 times in a calm round. Lookups and spends are judged apart, so reading old states costs a caller no spends.
3. **A light caller's spend waits out the first 3 s** (`dispatch/share.go`). A leader knows no callers, and refuses anyone until the flood is cut down. Such a spend is kept back or sent again.

| Option | Why not |
|---|---|
| A queue or a bucket for each caller | Millions of devices, and a scan to find the fair level |
| One rank, worked out at the door | A shard's share is of its own spends. A heavy reader, or a caller of another shard, would absorb it and nothing would be shed |
| Heights in absolute cost | A caller whose rate was rising stood above its own past: 82% were refused where a shard asked for 50%. They are shares of the total |

## Figures

The share of sound spends that were not certified in the load simulation, on three to five seeds. Each column includes those to its left.

| Flood | Before | Rules 1 and 2 | Rule 3, and waste known sooner | A queue for the shard counts as shortage |
|---|---|---|---|---|
| True spends, at a gateway | 35 to 37% | 0 | | 0 |
| Forgeries, at a shard | 34 to 55% | 37 to 54% | 0 to 12% | 0 |
| Old lookups, at a shard | 13 to 16% | 8 to 13% | 0 | 0 |
| True spends, at a shard | 53 to 58% | 12 to 20% | 0.3 to 6% | 0.3 to 6% |

The second column of figures already sent a light caller's spend again when the leader refused it. Forgeries hid behind the window to the shard for 3 s before anything was refused, which the last column cures.

On real processes, with all servers on two cores of a shared machine at 5,500 spends a second, two runs each. Beside 26,000 old lookups a second, 10,561 and 0 sound spends were refused before, and none after. Beside 13,000 forgeries a second none was, before or after. The price falls on the reader: 49 and 67% of its lookups were refused, against 39% and none. At 9,000 spends a second, one run each, 62,963 were refused before and 22,167 after. That was before states of the genesis counted as old, so that in a young network the flood did not look wasteful.

**Wrong guesses.** That waste could come back faster: at 6.7 times a round, each return stalled the shard again, and up to 1.6% were refused. That a caller below the median is light: by chance a quarter of an even crowd is, and their spends were sent again into a hung shard and ended unknown. It must now be four times below.

## Left

- A shard names one share for all gateways. One that has no flooder cuts its sound callers, so when the heavy callers use two gateways of three, `shard-heavy-caller` loses 17%. The leader should share its room among gateways in the same way.
- Callers who mix replays with new spends lose both, and for some seconds afterwards (`lookup-flood`).
- On an open network everyone is one caller.
