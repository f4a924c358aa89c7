# A second reading of admission, queued calls and signers' tables

A model that wrote none of the changes read those to gateways and clients since dca3d364. It looked for wrong answers, above all a false *refused*, and for tests that had been eased or could fail by chance. It found no wrong answer. The verdicts are model-labelled.

## The changes

| Change | What could have gone wrong | Why it does not |
|---|---|---|
| 7fe7d275, [a repeated call waits](../repeated-calls.md) | The repeat is held back and called *refused*, though the first was logged | Queueing decides only when it is sent. It counts as under way meanwhile, and ends through the same `Sent.end`, which turns that refusal into *unknown*. Both SDKs leave the queue on every ending |
| f8aeff86, 0d3a7c89 and 741565d5, [admission around outages](../a-new-gateways-load.md) | A low rate refuses a spend that may be accepted | They change only rates and who is light. A request with a pass is admitted whatever those say, and the rate cannot reach zero |
| a93d5a2f, an isolated gateway ends marked spends | One is called *refused* | `maybeLogged` holds in every state after *unaccepted*. But the change [missed networks with no sites](../a-new-leaders-backlog.md#five-phones-that-waited-for-the-heal), as a run on real processes then showed. This reading had not seen that |
| 562358af and 3e4041e5, the line's pace and [its calendar](../knocks-that-fill-a-link.md) | A phone is put off until its ticket has lapsed | A ticket lasts from its due time, and nobody is put off beyond half of their patience, or half an hour. The reading found that a phone which had to give up could be told of no wait, since mended, and that knocks with no ticket book the calendar too |
| c72f0c49, the oldest call first | A young call starves | Every call that comes later is younger, so it ends up first |
| b388cb8a, reading streams sooner | | It moves only the times of reads |
| df7d3893, another scheduler of HTTP/2 frames | One answer's frames leave out of order | It keeps a queue for each stream |
| 38fd7615, where a trace begins | A follower drops a marked entry on a false first link | The follower's check is unchanged: that link must be its own unless the entry is certified, and the chain must reach three grants. In an earlier release's entries both links are zero |
| 51276d82, one inversion for a table | A wrong row for an odd key | The decoder checks each x that it is given. See below |

**Tables.** We built the old table and the new for 376 encodings: every unreduced y, the smallest ones, and 300 random strings, whose points mostly have a part of small order. Both refused the same keys, and gave the same multiples for the rest. 6,400 verdicts equalled those of `crypto/ed25519`, with IFMA and without. They were of true and damaged signatures, under the signer's key and under that key plus a point of order 8. A signature that is made for such a key can differ there by design, as our rule is the cofactored one. `TestATableChangesNoVerdict` has those.

## Changed tests

No limit, workload or seed was loosened. Five rows left the list of known misses: three tests became ordinary ones that ask more, and two targets of the simulated load are now met on five seeds.

- **Planted bugs.** Several rules of admission are now caught by a unit test, where a scenario of the simulated load used to catch them. Such a test shows that the rule acts, and not that it is still needed. They are the first candidates for deletion.
- **The simulated operator** now resumes a waiting certifier only in states where it did before, and 3 s later.
- **Two new tests of the waiting room do not bound the order** of service. It is off by 1.5 minutes at p99 after the pace has fallen to a fifth, and by up to 2.7 after a jam.

## Failures by chance

**Five TypeScript tests waited a minute for an invoice that lasts a minute.** They passed only by the fraction of a second between making the invoice and starting to wait. Two failed on a busy machine, which looked like rounds slowing beside a dead shard. They now allow a minute for each 60 rounds. With that, no wait of the kind in the SDK's tests used over a third of its time, in one run on four busy cores.

**The shard's tests held up to 24 GB.** We first suspected the new ones, but each needs under 350 MB. Go keeps a parallel test's cleanups until the last such test has ended, and one cleanup kept a replica, and so its whole simulated world. On four cores the quick run now peaks at 1.2 GB against 5.1, and every case at 2.8.

The tests were then repeated on four cores, beside other work. None failed.

| Tests | Runs of each |
|---|---|
| Every new or changed Go test, but those below | 50 |
| The recovery from the furthest cut, on real processes | 26 |
| The simulated repair of two shards; the models | 5; 3 |
| The datagram server's full links, pretenders and losses, with `GOMAXPROCS` of 1, 2, 4 and 32 | 11 in all |
| The repair, and the switch with a machine dead, on real processes | 10 |
| The explorer in Chromium | 4 |

**The switch failed in one run of CI,** with 8,725 spends *unknown*. Rounds stopped for 40 s just as the dead machine's nodes came back, so we suspected those. It was the machine's disk: in the same seconds every certifier and replica of an unrelated network reported syncs of up to 1.6 s, and a test on a third network took 48 s where it takes 2. The test allows no refusal, so it needs a disk that nothing else fills. An earlier failure, with 209 *unknown* on starved cores, left no record and is not explained.

## Left alone

[The on-sale's misses](../an-on-sale-on-real-processes.md) showed no cause with a small fix.
