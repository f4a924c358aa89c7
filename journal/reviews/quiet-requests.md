# Review of quiet requests

A second reader tried to break commit 1ee5ccc, in which a busy gateway's Key stands in for the notice.
The method was failing tests: real gateways and the real Go client on a simulated clock, with a round trip
of 60 ms and rounds of 1 s; the shared traces; and the TypeScript client against a real network.
No wrong outcome was found. Four faults cost time or knowledge, and each had a test that failed first.

## Fixed

| Fault | Before | After | Fix |
|---|---|---|---|
| One lost refusal, or one lost answer about a spent state, left the phone waiting for a round that it had no part in | 1,158 and 1,154 ms | At most 200 ms | A Reminder follows such an answer |
| A caller whose timeout ended before the Key's wait heard nothing after its Request, and got *unknown* with no deadline | No deadline | The deadline | The machine repeats two reply times before it gives up |
| The notice that a late gateway's phone drew was the first to carry the acceptance, so it put off asking another gateway | At 1,820 ms | At 1,370 ms | After a Key's wait, the next notice is no first word |
| TypeScript ignored a Reminder that came while it was still sealing. So a slow phone whose Request was lost waited all of `expect` | Ignored | Obeyed | One condition fewer |

For the first, sending the answer twice would also do, but that is up to 1,500 bytes where a Reminder is 26, and
refusals are commonest when a link is full. It was not built. The price is one small packet for each
quiet spend that is answered at once. A fresh spend pays nothing, and nor does a Busy.

## Tried, and sound

- Any two of the first six datagrams lost: always certified, with a deadline, and sent to the shard once.
- An acceptance that is 300 ms late draws no notice and no repeat.
- The fault pass `--seed 3 --rate 500 --archive --wallets 20`, with gateways killed, paused and muted, a leader
  killed and a shard down past its deadline: 5 faults and 26,262 spends, all promises kept. It ran before the fixes.

By reading only:

- *Refused* never rested on seeing the acceptance: a try that ends without its gateway's word makes the spend unknown.
- A proof is kept until 2 s after the time that the Key gave, so a committee that speeds up drops none too soon.
- After a NAT's change of port the cookie proves nothing, so the Request is not quiet and draws a notice or a Retry.
- `reminders` holds at most 65,536 entries, makes no system call under its lock, and counts its 26 bytes against the Hello's.
- A false `expect` delays a repeat by at most 5 s a try, and a false Reminder draws one repeat. Their sender could already send Busy.
- The tests that 1ee5ccc and 90fec5f changed are as strict as before. The vector "seat 7" is gone because that bit now
  has a meaning, and the vector in its place sets the same bit.

## What quiet requests still cost

- Losing a Request and its Reminder costs the round: one spend in 10,000 at 1% loss.
- `expect` allows for a Request that takes 120 ms. A faster one that just makes a round's close is told the next
  round's time, so a lost proof then costs it a round. At 60 ms that is about 6 more lost proofs in 100.
- If the gateway dies while the phone waits, the phone has seen no deadline. Its retry may get a new one.
- The promise checker takes a quiet spend's acceptance from its result. It still checks the position and the deadline,
  but dates the acceptance up to a round late. Its wallets keep keys, so few of their spends are quiet.
