# A gateway's processor time, apart from HTTPS

[The roofline](roofline.md) left about 120 µs a spend outside HTTPS. The whole gateway should take 90, so the aim here was 55. **It was missed: about 108 µs**, on a busy machine and over loopback. The changes below gain about 8% together. No single item is left that would close the gap.

## Method

`bench --rate 18750 --phone-share 0.8 --phone-carrier datagram` with device tokens, against four shards. The gateway had 8 of 32 virtual AMD EPYC cores with IFMA, which other work shared, at a load average of 15 to 55.

One build then measured anything from 76 to 127 µs in runs a minute apart. So builds were compared **in pairs**: two gateways of one network, on the same cores at the same time, each with half of 18,750 to 30,000 spends a second. Then they changed places. Two copies of one build differed by under 2% at a low rate. In several pairs the load generator fell behind, for both gateways alike. Gains under 3% are therefore taken from Go benchmarks, run alternately.

The first ten seconds do not count. The heap grows to 900 MB in that time, and its page faults made allocation look three times as dear.

## What was kept

| Change | Gain by itself | From |
|---|---|---|
| Timer slack of 500 µs | 2, 5, 6 and 7% | Four pairs |
| A tag for each device in its row, and a newcomer replaces the first device that is as good as new | 10.1 to 7.5 µs a device | `BenchmarkIdentifyAll` |
| A token is copied once | 18 to 13 allocations, and 0.1 to 0.9 µs a device | The same |
| The ladder's products go in pairs | 6.6 to 5.8 µs an exchange | `BenchmarkExchange` |
| An HMAC key is padded a word at a time | 0.4 µs a request | `BenchmarkOpen` |
| The last four together | 1.5 and 4% | Two pairs |

### Timer slack

Threads went to sleep about 11,000 times a second, at 9,400 spends a second as at 18,750. Sleeping and waking took 15% of the time. In a trace, two thirds of the processors that Go woke found no work. A thread that looks for work naps for 3 µs before it takes another's next goroutine, and while one is looking Go wakes no other. Slack lengthens that nap, and joins timers.

Set from outside for the whole process, 500 µs gained 10 and 14%, and 200 µs 5%. From inside it gains less. It cannot reach the runtime's monitor thread, since setting another thread's slack takes a privilege. The price is up to half a millisecond for each timer: at 500 spends a second, a lookup's median went from 11.6 to 12.3 ms, in one run each.

## What gained nothing

| Tried | Result |
|---|---|
| A profile-guided build, from an 88 KB profile of all roles | 1% and 9% *more* time in two pairs. It also compiles every package a second time, which took 200 processor seconds. The profile's largest items are the kernel and assembly |
| The datagram socket out of Go's poller, as `sys/paced` does for streams | 5% more and 1% less, with as many sleeps. The guess that each datagram woke a thread was wrong, or something else wakes it anyway. Not tried on a real network card |
| Reading 256 datagrams at a time, for 64 | 1% more and 0.5% more. In one profile, signatures fell from 4.8 to 3.3 µs |
| Four threads, for eight | 7% less, in one pair. Not kept: HTTPS and a round's proofs need the cores |

The collector's settings were left. It runs every 3 s and takes 1 to 3 µs a spend. A table for the maker's key was not built: a batch already multiplies each key once, so it could save only the doublings, about 1.5 µs.

## What is left

From one profile at 18,750 spends a second, in which the process used 108 µs a spend:

| For each spend | µs | What sets it |
|---|---|---|
| Sending and reading datagrams | 22 | The kernel. On loopback, about half of sending is the delivery to the receiver |
| Opening requests | 16 | 7 for X25519; most of the rest is HPKE's seven HMACs and a new AES-GCM |
| Device tokens | 14 | 5 for the signature, in batches of about 30 |
| Dispatch, and handing answers to their carriers | 12 | Cache misses: a request is touched three times, long apart |
| The shards' link | 7 | |
| Streams | 7 | System calls |
| The scheduler | 7 | Falls as the cores fill |
| Sealing answers | 4 | |
| Tables, cookies, collection and the unattributed rest | 19 | |

Allocation is 10 µs within those, for about 12 KB a spend. The largest part is `crypto/cipher`, which takes 1.3 KB for each datagram that is opened or sealed. Code runs 1.3 to 2 times slower here than in a benchmark, probably because each batch finds its core's caches cold.

## A stream's packets

Counted from the sockets' own counters, with 500 terminals, for each spend on a stream and its 0.3 lookups:

| An acceptance may wait | In | With data | Out | With data |
|---|---|---|---|---|
| 30 ms, to ride with the ACK | 1.42 | 1.20 | 1.14 | 0.68 |
| **200 ms, as it does** | 1.33 | 1.19 | 1.00 | 0.39 |
| 1 s | 1.32 | 1.19 | 1.00 | 0.38 |

A terminal's requests come about 100 ms apart, and the kernel acknowledges within 40 ms. So most requests draw a packet whether or not it holds anything, and acceptances already ride with other answers. Only a terminal that held its requests back could save more. Streams carry a fifth of the spends, so this is 0.27 packets in and 0.20 out for each spend of the mix. Nothing was changed.

Four shards take 0.085 packets in and 0.067 out for each spend, half of the latter bare ACKs. That is with loopback's 64 KB packets. At 1,500 bytes, the proofs alone would be about one packet in for each spend.
