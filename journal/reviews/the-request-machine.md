# Review of the machine for a request

A second reader tried to break [the machine](../one-machine-for-a-request.md) and its Go drivers.
A third then tried [the TypeScript drivers](#the-typescript-drivers).

## What held

The random test now plays 30,000 requests, three to a client, with up to ten gateways. It adds lookups, cancellation, ticks up to
16 s late, and carriers that answer one action before they read the next. It found no wrong refusal, wake in the past,
try left open, or send before a try was ready. Tries and sends each stayed within ten, plus two a second, plus one for each event.
It caught all five faults that were planted to check it. The client's tests pass under the race detector.

## What broke

| Fault | Seen | Fix |
|---|---|---|
| A proof by datagram needs a new committee, and HTTPS hangs | A call with a 1 s timeout took 6.5 s | The fetch ends with the call |
| A gateway takes a connection and never answers the WebSocket upgrade | `Close` took 5.6 s, and `OpenStream` with 1 s allowed took 6.4 s | The socket closes with its link |
| A context's deadline counted as a cancellation if it beat the timer | A gateway that held a call was left in only 15 of 19 cases, on a simulated clock where the two tie | It counts as the timeout |
| Two tests of faults had been loosened | Both failed at their old limits | The reply margin is 60 ms again, not 80. No measurement had been recorded for 80 |

## HTTPS on a congested link

Four Requests in a row that drew nothing, and then a Key, meant HTTPS for five minutes. Loss can look like that. Dropping
the rule would strand a path that passes only Hellos. But such a path loses no Hello, and a congested one does. So a request
whose Hello was overtaken by a later one now takes five silent tries, not two. It cannot wait for ever, as a dead gateway loses
Hellos too. By calculation, with independent losses, the chance of a wrong change falls from 32% to about 6% at 50% loss each way,
and from 1.7% to about 0.4% at 20%. This was not measured.

## Streams on full links

The test of 160 streams passed 60 runs of 60.

| Link | Least certified, and the limit | Released, 10 runs | Most sent to shards | Released |
|---|---|---|---|---|
| Short queue | 96%, 90% | 95% | 172% | 181% |
| Long queue | 76%, 60% | 73% | 179% | 180% |
| No limit | 98%, 90% | 98% | 114% | 107% |

## What a stream costs

One stream sent 524,288 spends to a scripted gateway in the same process, which accepted and then proved each. The figures
include that gateway, and are from three alternating runs on a busy machine.

| | Processor time a spend | Allocations |
|---|---|---|
| Released | 12.0 to 12.4 µs | 1.6 to 1.7 |
| Now | 14.4 to 14.6 µs | 1.8 |

In a profile, the machine's steps and its memory of sent spends take about 1.2 µs. That was left, as checking the proof takes 7.

## Left

A bad token on a spend in doubt ends as *unknown*, which is true and tells the caller what to mend. While a call fetches a new
committee for a datagram, it does not hear its other tries.

## The TypeScript drivers

Of Go's three faults, two were absent. A call by datagram ends on time while it waits for a committee, and a hung upgrade holds
neither a signal nor `close`. Each spend on a stream was reported once, through repeated answers and lost sockets.
No test left a rejection unhandled. These broke, and each has a test that failed before its fix. The machine is unchanged.

| Fault | Seen | Fix |
|---|---|---|
| `AbortSignal.timeout` counted as a cancellation | Two calls in a row went to the same gateway that held them | It counts as the timeout |
| A read of rounds that ran out of time did not move the client on, even with `timeoutMs` | The same, for `latest` and `status` | Any failure but a cancellation moves it |
| `Client.close` ended only the requests on streams | Single calls and `watchRounds` went on, with their timers and sockets | It cancels them all |
| undici's WebSocket waits for the reply to its close, with no limit | A silent gateway kept Node running | The connection is dropped after the close is written |
| Destroying undici's dispatcher leaves a socket that is still connecting | A hung TLS handshake kept Node running after `close` | The sockets take a signal |
| A browser may throw as it makes a WebSocket | With a mock that does so, the exception escaped from a timer | The try is lost, unsent |
| A try that was closed while it looked up a name | It dropped the key that another try had fetched | A closed try reports nothing |
| A timeout of `NaN` | The call never timed out | It is up at once |

The signal for sockets was not enough by itself: Node 20 still connects if the signal has already aborted, so the race of
addresses checks it too. Node 20 also collects an `AbortSignal.timeout` that only `AbortSignal.any` refers to, and it then never
aborts. So the list of pending requests holds each caller's signal. That was checked by hand, with forced collections.

Left: closing only a stream, and not its client, leaves a hung TLS handshake to its 3 s limit. A fetch of a committee is shared, so
it may outlast its callers by up to 5 s, unless the client is closed under Node.
