# Keeping bench out of its phones' waits

At the peak one `bench` plays 12,500 spends a second on 8 cores, four in five from new phones. Real phones each have a processor. These share bench's, which caused two faults: a short silence left bench behind for good, and its own delays were in every wait.

**How it was measured.** One machine, three gateways on loopback, `--rate 12500 --phone-share 0.8`, no device tokens. Other work kept the load average at 19 to 58 on 32 cores. So single waits and total processor time are not to be trusted: `bench_cores` went from 2.4 to 5.0 for one build. Shares of a profile and counts are steadier, and are what the gains below rest on.

## A silence of two seconds

All three gateways were stopped from 3 s to 5 s, with bench on 6 cores. The table has the p99, in ms, of the spends due in each second after that.

| Build | Load | 5 | 6 | 7 | 8 | 9 | 10 | Longest send lag | Connections |
|---|---|---|---|---|---|---|---|---|---|
| Before | 19 | 13,926 | 15,114 | 15,032 | 15,360 | 15,278 | 15,032 | 13.8 s | 54,577 |
| A rate for fallbacks, and reading before a timeout | 20 | 4,485 | 4,720 | 4,782 | 4,352 | 4,403 | 4,259 | 3.7 s | 25,432 |
| All of this entry | 19 | 2,181 | 1,536 | 1,034 | 1,044 | 1,041 | 1,026 | 0.8 s | 13,151 |
| The same | 24 | 2,078 | 1,684 | 1,064 | 1,072 | 1,036 | 1,039 | 0.6 s | 13,692 |
| The same | 28 | 2,744 | 2,078 | 1,699 | 1,136 | 1,141 | 1,039 | 1.7 s | 12,446 |
| The same, worst of four | 36 to 48 | 3,358 | 2,682 | 2,693 | 2,805 | 2,242 | 1,710 | 1.6 s | 14,985 |

The last four rows also have the format that sends a proof in one datagram, so not all of their gain is bench's. With a core for every process, all is normal 2 to 3 s after. With the machine overloaded, three runs of four took longer than 3 s. While it catches up bench uses 5 to 5.5 of its 6 cores.

**A phone that turns to HTTPS gets a connection only if bench can spare one:** 150 a second for each core, none while bench is sending over 10 ms late, and none with 10,000 open or half its files. The try then fails before any transport is built. The phone goes on by datagram, its wait counts, and `held_back` counts it: about 21,000 in each run above. The price is that gateways see a smaller storm of handshakes than real phones would bring. To load them with handshakes, use `--phone-carrier https`, which is never held back.

A queue for connections was rejected on paper: 20,000 phones at 900 a second would wait 22 s. So was a limit in the dialler, since a transport and two goroutines exist by then, and building the transports alone took 160 µs a phone.

**A wrong guess** was that the rate would be enough: the second row. It had two more causes.

- A fifth of bench's time went to the kernel clearing new pages, as the heap grew.
- Some phones waited 10 to 13 s. While an earlier Hello's try is open, a failed connection leads only to another try by HTTPS, so a phone whose Hellos were lost sent no more. A phone that is held back now repeats its Hello, which counts in `repeats`. By the same rule a real phone whose connections are refused at once would wait as long.

**A phone reads its socket before it times out.** Go polls the network only when it has nothing else to run, or every 10 ms, and the reader then queues behind thousands of phones. Now a phone whose timer fires empties the shared socket itself, under the lock that the reader holds until it has delivered. Doing so at every timer took 11% of bench's time in a silence, so a socket that was emptied in the last millisecond is skipped.

## Processor time and collections

One profile of 10 s for each build, each with the changes above it.

| Change | What it touches | Before | After |
|---|---|---|---|
| A ballast, and a heap touched before the start | Collections during the run | 6, of 50 to 190 ms | 1 or 2 |
| | Marking | 4.8% | 1.4% |
| | Allocating | 18.2% | 10.6% |
| | Growing stacks | 9.9% | 5.0% |
| A transport only for the gateway that is called | Building transports | 2.6% | 1.1 to 1.5% |
| Goroutines reused | Growing stacks | 5.0% | 2.7 to 3.8% |
| One inversion for 32 seals, and the schedule kept | Sealing | 7.4% | 4.2% |
| | `BenchmarkSeal`, three runs | 12.7 µs | 6.6 µs |

The heap matters most: the p99 of the send lag was 204 to 339 ms before it, in three runs. It costs up to 3 GB, and a second or two before the start. A memory limit in place of the ballast would collect without end once a long outage had filled it.

## What is left

- Handshakes take 17% for a twentieth of the phones. A third to a half of that is ML-KEM, which real phones send too.
- System calls for datagrams take 12%, on loopback mostly the delivery itself.
- Stepping a device token's nonce as `signer.go` does would give away the maker's key to whoever saw a few tokens.
- The wait of a burst of proofs inside bench was not measured by itself. Opening and verifying answers takes 8%, about 19 µs a request, so 10,000 need 24 ms of 8 cores.

## For an on-sale

Sixteen generators must offer 500,000 spends a second, which is 3,900 for each core before their tunnels take any. With device tokens, one core offered about 4,400. A phone's request took 170 µs: the twentieth that use HTTPS about 58, the datagram's call 53 and the token 27.

| Change | Gain by itself, in one profile |
|---|---|
| Tokens are signed by the nodes' library, and their JSON is not built from maps | 27 µs became 16 |
| With `--start`, they are signed beforehand, as a real phone's is | Those 16 |
| The heap is sized for a burst's rate, and with `--start` twice as much is touched | Not measured alone |

Asked for 8,000 a second for 7 s, one core then fell 1.5 s behind, against 5.9. That is about 6,500 a second, in one run each on a crowded machine. Gateways see the same requests as before.

Two changes were taken out, after one such run each:

- **Phones yielded, to share a system call.** Sending fell from 13% to 9%. But once bench was short of time, datagrams waited behind the whole run queue. Phones repeated 1.2 each, not 0.14, and two thirds of the spends were refused.
- **A bound on phones that had yet to get a core** was to keep lateness out of their trips. Bench fell 4.9 s behind, and repeats rose to 0.24.
