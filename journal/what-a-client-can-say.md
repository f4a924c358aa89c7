# When a client may say *expired* or *refused*

**Problem.** Two tests showed a client reporting the opposite of what had happened.

- While a shard is down, nobody can prove a state absent, so the SDKs took an expiry on the round's cut: it stopped short
  of the spend's place in the log. The cut is certified, but the place is the gateway's word. A gateway named place 2^60,
  and a spend certified 20 rounds earlier was *expired*.
- `Submit` said *accepted*, the device token ran out, and `Spend` then said *refused* for a spend that was certified.
  "Never refused after a try that may have got through" held only within one call.

**Decision.** *Expired* needs an absence proof from a round dated after the request began. Any other report of an expiry
ends the request as *unknown*, marked unproven. One small type remembers which spends may have been logged, and turns a
later *refused* into *unknown*.

## What can be verified while the shard is down

These were weighed on paper.

| Option | Why not |
|---|---|
| Believe the cut if the place is plausible | The liar picks the next place after the cut |
| The leader signs each acceptance | A signature on every spend's path, and safety must hold against lying aggregators too |
| An absence proof with each acceptance, joined later to the newest round's top levels | A second proof for every spend, and it is void once the shard has had one more round |
| The cut has not moved since the request began | That says nothing of an earlier send, which is the case in the test |
| Ask a second gateway | Safety must hold when all gateways lie |
| Ignore the report, and retry until the timeout | The client hears nothing at the deadline, and a retry may be logged afresh |

The third was [built later](bugs/dead-shard-leaves-accepted-spend-unsettled.md), with the seats to carry the proof over those rounds.

So the promise of an explicit answer within ten rounds is kept as a notice, and the word *expired* only where it is
proved. The search of the rounds for a missed expiry stays, because it gives that notice to a client whose gateway has
forgotten the spend. After an unproven notice a single call moves to the next gateway, so that sending again gets past a
liar.

The promise checker holds an unproven notice to all that it held an unproven *expired* to: not before the deadline, not
of a spend that was certified by then, and in time. It now also fails a record that has *expired* with no proof. The fault
harness counts both kinds of notice where it counted *expired*. *shard-down-past-deadline* and the three *lose-shard*
scenarios passed, in one run each.

## Other bare words

| The gateway's word | Now |
|---|---|
| An absence proof up to 30 s old, from just before the spend was certified. A new client has seen no later round | Unknown, unless the round is dated after the request began, or is past the spend's last round |
| An early deadline, to a client that another gateway promised a later one in an earlier call | The earlier call's deadline is remembered |
| *Invalid*, for a spend whose signature is good | A wrong answer. The client checks the signature, and tries the next gateway |
| *Too late*, for a spend with no last round | A wrong answer |
| Any other refusal, from a gateway that passes the spend on all the same | Cannot be told. Whoever holds a signature can send it later |

The date uses the device's clock. One that is ahead by more than the wait for the deadline turns a true *expired* into
*unknown*. One that is behind gives a liar that many seconds. Requiring ten rounds' time would gain nothing, as a liar can
hold the spend back for that long, and it would spoil the honest expiry of a retry that joined an older try.

## The memory

It only relabels a result as a request ends. Seeding each request with "may be logged" was the first idea. That retries
every refusal of a repeat for 15 s, which adds load in an overload, and two concurrent requests that were both refused
would keep each other in doubt.

| Holds | Bound | Past the bound |
|---|---|---|
| Requests under way | The caller's own | |
| States left accepted or unknown | 16,384 | One bit each in a filter of 2^20, which is never cleared. The old set was emptied when full |
| Certified spends | The latest 16,384 | Forgotten. In the filter they would fill it within seconds at a busy terminal, and the caller has their proofs |

By calculation, the filter turns 1% of true refusals into *unknown* for each 10,000 spends that were never settled. In
Go the memory costs 102 to 120 ns a spend and no allocation (three runs on one core of a busy 32-core machine).

Nothing survives the process. A wallet that restarts must still take *refused* as *unknown* for a spend that it had saved.

## Hanging up from the wrong goroutine

A gateway hangs up on a flooder by panicking with `http.ErrAbortHandler`, which the HTTP server recovers on the handler's
goroutine only. `Prove` made each lookup on a goroutine of its own, so 60 calls with no token ended the process. Recovering
in those goroutines would have left the trap for the next one. `Prove` now submits all its lookups and then waits for each,
with no goroutine. No other goroutine that the gateway starts reaches the hang-up: streams report a flood as an error.
