# Review of what clients say, the gate and strict files

The review read [what a client can say](../what-a-client-can-say.md), [the gate](../gate.md) and
[the verdicts](../same-verdicts.md) against the code, and wrote a failing test for each fault.

## What broke

The first four were in both SDKs.

| Fault | Fix |
|---|---|
| A payment is accepted, and its owner tries to cancel it. The cancellation's *conflict* made the client forget the state, so the payment, now certified, could be *refused* when sent again | Remember the payload that the proof shows, whoever sent it |
| An old try's *expired* arrives after a new request was accepted. It erased that acceptance, with the same result | *Expired* settles nothing |
| A spend that was submitted and then proved by a lookup stayed unsettled. A terminal that works that way would fill the filter, which is never cleared | A lookup's proof settles it |
| One liar's deadline of 2^60 was remembered, and then no honest gateway could show the spend dead | A remembered deadline stops at the spend's last round |
| `bench` counted a shard's expiries as `unknown`, like timeouts, and `spend --json` had nothing but its text to tell them apart | `bench` counts them as `expired` again, and `spend` prints `unproven` |
| Two checks no longer saw an unproven expiry: the stream's fuzz target, and `bench`'s of forged spends | Both see it again |

## What held

- A clock 20 s ahead still hears of an expiry, as unproven. A clock a minute behind hears *expired*.
- The gate, by reading each point of a crash, and by a new test in which it cannot write its record.
- No member that is now required is missing from a file that any release wrote, by comparing the three releases' types.
- Every path that hangs up on a flooder runs on its handler's goroutine.

## What is left

- A new client whose clock is behind can still be told *expired* of a spend that was certified within that error. A round
  holds nothing from the client, so only the clock dates it. Another rule would need a round trip through the committee.
  The guarantee had left this condition out, and now states it. *Dead* needs no such date.
- While a shard is down, the answer within ten rounds is a notice with no proof.
- A stream stays with a gateway that gave an unproven notice, where a single call moves on.
- The folder of scans syncs a directory, which Windows may refuse. The gate would then stay shut. This was not tried.
