# Tests that failed by chance

A rotation test passed here and failed in CI. So we ran the tests over and over, on 4 to 7 crowded cores, with up to 32 threads a process. No limit was eased, and nothing is retried.

## What failed

| Test | Before | Cause | Fix | After |
|---|---|---|---|---|
| A rotation lists a dropped shard again | 7 of 32 | `rotate` waited for nodes that a thief had moved or removed. Calling off a split drops replicas with no entry to show for it, so the command raced `up`'s next scan | It waits for those too | 0 of 60 |
| A network switches forth and back under load | 4 of 5 | A gateway on the old protocol held phones' spends, and told them to ask again in up to 5 s. It then switched, which tells no phone. They were still waiting after 7 s | A gateway that is cut off says half a second at most | 0 of 4 |
| A cut-off gateway sends a proxy away | 14 of at most 1,000 | The first tick found no node heard yet, and its sweep ended a stream that had opened since | The sweep looks again, under the streams' lock | 0 of 800 |
| A busy gateway refuses before the handshake | 1 of 78; 12 of 300 with stalls | By our reading, the gateway's first measurement of load came after the test had filled its window | A test's gateway starts with a sleep of 1 ns, which on a simulated clock lets all else settle | None in the later pass with stalls. We did not repeat the 300 |
| Every test that takes ports, with `-count 5` | Always, in the fourth pass | The command line's tests kept each of the 200 runs of ports until their process ended | Each test gives its own back | |

Three of the five were bugs in the product. For the second, we first planned a parting word to each phone. But a switch ends the process as a crash does, and a crash must be covered too. That test had other changes before its last four runs. A simulated one shows the fix alone: a phone was served 3.8 s after the restart, and now within 1 s.

Two more tests had been broken that hour by new text in `status`. One counted words in it, and now reads each node's reason from the JSON.

## What did not fail

| Tests | Runs |
|---|---|
| 1,816 tests, each repeated for 1 to 12 s, so slow ones ran once or twice | 154,000 |
| The command line's | 945, or five passes and more |
| End to end | 308, in five passes |
| The TypeScript SDK and the explorer | One pass; the datagram tests 16 more |
| CI's faults, checkers' faults and power cuts | One pass |

So a slow test that fails once in 20 may well have been missed. The seeded simulations and the loss of a site on real processes were not repeated.

## TypeScript's datagram tests

They use real sockets and the wall clock, and one then failed in a full run of CI. Stalling Node at random for up to 200 ms showed more.

- Three tests took the next datagram for a call's first, though an earlier call's repeat could still be unread. They now send a marker ahead.
- A busy machine passed for loss, so a second Hello went first (3 of 145 runs), or 20 calls turned to HTTPS (4 of 4 with stalls). The client's clock now stands still until those datagrams have come. The first then passed 149 of 149.
- The test of a cancelled name lookup did not wait for that lookup to begin. Now it does.

## Stalling threads on purpose

A simulated clock hides a busy machine, but not the order of goroutines. We built tests with `-overlay` on the runtime's `proc.go`, so that a thread sometimes sleeps for 30 µs to 4 ms before it runs a goroutine of a bubble: one new goroutine in 4, and one other in 32. That about tripled the rate of the one race that we tried it on, and found no other. It is not kept.

## Still open

TypeScript's "a spend is refused once both its requests are" ended *unknown* in 4 of 24 runs with eight copies on seven cores, and in none of 36 with four. We guessed that the silent gateway's refusal came after the client's last wait for it. But with the client's clock stopped from the second gateway's answer on, 2 of 24 still failed, so that change was dropped. The cause is not known.

`TestAFullLinkKeepsServingAndRecovers`, with a short queue, served 800 of 810 after its surge, where it needs 99%. None was refused. 50 more runs, and 16 shorter ones on other seeds, all served every request. The phones' repeats were as usual, and one of its eight streams carries 11 of those requests. So we guess that the modelled TCP backed off for seconds on that stream. No trace shows it.

## Two cores in 20 minutes

The README's command took over 35 minutes on 2 cores. **It was not timed again, and we estimate 27 to 30.**

- Most seeds moved to CI's stage `seeds`, which runs every one as before. The README's command has 1 of 10 for each theme, 4 of 40 without a theme, 5 of 10 on snapshots, 1 of 6 for failed reads, and every seed that once failed.
- Thousands of simulated phones each had a folder, and system calls were half of the two longest tests. With records in memory the package takes 133 processor seconds. It had taken 211 s on the wall clock, which is not the same measure.
- New profiles of the shard's tests and the command line's show nothing else large: the codec takes 20% of the one, and handshakes 18% of the other. The rest would need whole tests to leave the command.
