# A repeated call waits for the first

**Decision.** While every gateway is busy, a call by HTTPS about a state with a spend under way is queued in the client until that spend ends (`machine/queue.go`, and `next.ts`). A model did the work.

## The problem

A surge by single calls collapsed, and stayed so after it had gone. A client [holds requests back](windows.md) from a busy gateway, but never one for a state with a spend under way, as the gateway may hold that spend. A stream hears *accepted* or a refusal within milliseconds. A call hears nothing until its outcome. In a surge's first seconds the unread calls pile up, so refusals take longer than an impatient caller waits. Each repeat then finds the last one under way, is sent, and excuses the next. A fifth of the callers ask each second for 15 s, so that load alone keeps the refusals late.

## Options

| Option | Why not |
|---|---|
| Hold the repeat back like any other | A poll of an accepted spend would be refused |
| Let one repeat go beside the first | That one excuses the next, so the chain goes on at a lower rate. Not built |
| Hand the first call's result to the repeat | It saves a call only for spends that are certified, which in a surge are few. The two may differ in payload, timeout and freshness, so both SDKs would judge results in a second place. Not built |
| **Queue it** | |

A gateway that held the spend would have kept the repeat waiting for the same round, so queueing costs it at most 200 ms and a round trip. If the spends ahead were all refused, it becomes an ordinary request. If one ended any other way, or half of its timeout has gone, it is sent however busy the gateway is. So nothing that was sent before is now refused, unless no gateway can hold a spend of the state.

A queued spend still counts as under way, so neither it nor the first can be called *refused* while the other may leave. A spend that waits for a turn counts as queued, since no gateway holds it. Requests cannot wake each other, so a queued one looks every 200 ms.

## Figures

`benchmarks/run`, with 8,250 calls a second for 20 s. All the servers shared one core of a busy machine, which we took to carry 2,500. `bench` had four. Each column is one run, and `bench` was 0.3 s late in the first.

| | Before | After |
|---|---|---|
| Certified in the worst 10 s, a second | 290 | 1,680 |
| *Unknown* | 13.7% | 0.49% |
| Refusals' p99, 10 s into the surge | 13 s | 0.4 s |
| Calm after the retries ended | Never | At once |

An earlier trial of the same rule, with a look each 100 ms, took a certified spend from 2,164 to 429 µs of the servers' time in a collapse. In a pair of runs with no collapse it cost 494 against 295. We did not find out whether that was noise.

**The machine's speed swung about twofold within the hour.** A later run of the old client, at a quicker moment, did not collapse: it certified 3,300 a second. So the table shows the two states, and not the rule's worth in each. `TestRepeatedCallsDoNotExcuseEachOtherWhenRefusalsAreSlow` counts that: of 14 repeats none is sent, with refusals up to 6.5 s late.

## The gateway's half

Released clients keep the old rule, so we profiled a gateway under one. **16% of its time went in choosing the next HTTP/2 frame to write.** The library's scheduler walks every open stream of the connection for each frame, and a call's stream is open for a round or more, with up to 1,024 on a connection. So a call cost more the more were waiting, which feeds a collapse. The library's older scheduler keeps only streams that have something to write, and takes 0.9%.

That scheduler is deprecated, and the library ignores it from Go 1.27 on. Profile a surge by calls again before that upgrade.

## Left

- **The first two seconds.** A client holds nothing back until a refusal has come, and a gateway that shares its core forecasts the whole of it. It took 6 s of work, and most of the *unknown* are from then.
- Once refusals take over half of a timeout, repeats are sent again, and can excuse each other.
- Released clients have the old rule, and refusing one of their calls still costs most of what serving it does.
