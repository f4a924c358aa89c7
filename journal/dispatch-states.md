# A request's state in the dispatcher

**Decision.** A pending request has one of eleven states, and one table in `dispatch/state.go` gives every transition.

## The problem

Where a request stood was inferred from `joined`, `poll`, `told`, `doubt`, and whether `accepted.Deadline`, `decidedAt`, `path` and `asked` were zero. Most combinations could not occur, and nothing said which.
The rules that matter, such as that a logged spend is never sent again or refused, could be checked only by reading every file that set one.

## What the flags turned out to be

- `doubt`, `accepted.Deadline` and `decidedAt` only ever went one way, and each of the last two implied the one before. They are a chain: unaccepted, in doubt, accepted, decided.
- Accepted but not `told` arose in one case: a retry that comes after its spend was decided. That is the state `lateRetry`.
- A lookup that is `joined` is always a `poll`.

## Options

| Option | Why not |
|---|---|
| Fold the messages under way into the state as well | An accepted spend can await the leader's proof and a replica's answer at once, and either can lapse alone. Each state of a logged spend would become up to four |
| A type for each state, behind an interface | The table of up to two million requests holds no pointers, so that the collector skips it |
| **One byte of state, and a record of the last message to the leader and to a reader** | Chosen. A request went from 384 to 376 bytes |

The rules are now a test over the table: no transition makes a logged spend sendable, makes a spend refusable again, or allows a second notice.

## How it was checked

Seeds 1 to 300 of the simulation gave the digest 7001973005115856458 before and after, with every count the same and no failure. They include 21,786 resends, 21,456 refusals, 479 unknown outcomes and 29 expiries.

## One change of behaviour

The old code acted on an answer to a question that was never asked: any answer for a joined request, or a probe's answer for a spend that was not accepted. Only a replica that guesses tags can send one.
Such answers are now ignored. The equal digest shows that this changed nothing in those seeds, so the simulation does not test it.
