# Timing every other path

The main job had all the attention, so every other path was timed through the command line or the Go client, small and large, with `benchmarks/run`. [The figures](earlier-figures.md#other-paths) are in the manual. Three things were changed. All runs were on a quiet 32-core AMD EPYC (Zen 3), one run each unless stated.

## The worst gap: audits

An audit of a million inserts took 104 s at 200M leaves (3690e52), with 1.1 cores busy in the replicas and 0.1 in the auditor. Each page named the next one's cursor, so the gateway fetched some 3,000 pages one after another.

| Option | Result |
|---|---|
| The gateway fetches four subtrees at once, and sends them in order (7a72047, chosen) | 30 s for 1.68M inserts. An audit of one insert in a small tree went from 0.04 to 0.07 s, as it now has 256 pages |
| More lanes | Not tried. A replica allows two audit scans, so four fill both followers, and more would land on the leader |
| Take unchanged hashes from the tree in memory | Not built. It would make the cost follow the inserts, but that tree holds only the latest round, and an audit outlasts many |

A subtree's first ID is a cursor that is known in advance, which is all that the lanes need. An audit's own lanes can now fill a lone replica, so "busy" became a reply to wait on, where it had ended the stream.

The cost is still a scan of the tree. `audit --follow` under load finished only one span in 42 s.

The next gap is a lone lookup: 3.3 ms, where a consistency proof takes 1.2. The difference is the gateway's 2 ms wait for batch-mates. It is far below a phone's round trip, and was left.

## The memory cap never said "full"

At 3690e52, with one replica in 2 GiB, 50,000 spends a second, and 15 s a row:

| Leaves | Tree and store, MiB | Certified a second | Refused as |
|---|---|---|---|
| 400.8M | 1,589 | 50,000 | |
| 401.5M | 1,658 | 49,170 | overloaded |
| 402.0M | 1,699 | 31,676 | overloaded |
| 402.1M | 1,714 | 11,880 | overloaded |
| 402.2M | 1,719 | 4,509, then 0 | overloaded |

It was not killed, but it told clients to try again soon, for ever, and the alert for a full shard would not have fired. There were three faults, mended in 3062d64.

- **Two limits disagreed.** *Full* needed about 1,800 MiB of tree and store. The collector's guard, which says *overloaded*, closed for good at 1,719, since an idle replica needs about 330 MiB more, not 200. *Full* now comes with 350 MiB to spare. That constant will drift, so ten seconds of short memory with nothing in flight also count as full. The 200 that sizes the backlog was left, so that peak load is admitted as before.
- **The memtable grew as the room ran out.** Most of the growth above is the memtable, on its way to 217 MiB. So 400M was reachable only from a fresh start: by arithmetic, a tree that had grown there would have stopped near 375M. The memtable now gives way to the tree, at the price of more writing.
- **Resident memory reached 2,039 MiB of 2,048.** Sixteen subtrees load at once, and were counted only when finished. Counting them as they grow brought the peak to 1,973.

Afterwards 400M held 50,000 a second for 55 s with nothing refused, and a tree of 438M became full at 439.0M, served proofs and restarted. Growth was only ever run over the last few million leaves.

## Without AVX-512

150,000 a second saturated this machine at 55,000 to 65,000 certified. It has no IFMA, so a signature took 20 to 26 µs on an idle core, and each certifier used 1.8 cores at 60,000 a second: 30 µs a spend. Eight such checks at peak are 36 cores, which nothing cheap can mend.

One constant helped. With all cores busy, equations of 1,024 signatures took 26.0 µs a spend, and those of 256 took 32.7 (a17f95a). One forgery now makes the library redo four times as many, but the worst case, in which it redoes them all, is the same. An AVX2 verifier was not tried.

## Wrong guesses

- A wiped replica twice became ready about 3 s after its load ended (28 s and 43 s), which looked as if it could not catch up under load. With a 75 s load it was ready in 23 s. The spread is unexplained.
- The first version of `benchmarks/run` waited for the operator's folder to become ready, as it has a `config.json` too. A whole set of runs timed out. Try a harness on a tiny network first.
