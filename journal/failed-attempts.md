# Long runs of failed attempts

## The problem

With certification taking 1.5 s, and `sequencer.fail` set for 6 s, two of shard 0's three replicas panicked, one after the other.

A timer belongs to the attempt that was current when it was set, and runs only if that is still current. Between ballots the current
attempt is nil, and the timer that opened the next ballot relied on nil being equal to nil.

A new ballot takes up the prepared round and proposes it at once. When that failed the attempt, the caller went on and set the timer
that repeats agendas. It belonged to "no attempt", ran in the pause before the next ballot, and read the attempt.

It took three things together: a round that is prepared and not certified, a failure within the call that chose the base, and a pause
of 200 ms or more, which comes only after several failures in a row. The fault scenarios failed three at most. The simulation
had no way to fail one outright.

## Options

| Option | |
|---|---|
| Check for nil after that one call | The next call that can fail brings the panic back. `seal` already had such a check, which shows that it is easy to forget |
| Keep an ended attempt in place of nil | No panic, but the timer would send a dead ballot's agendas unless every reader checks a flag |
| **A timer that is set with no attempt never runs** | Chosen. The pause has a plain timer, and every other one can count on its attempt |

We read each caller of `fail`, and each call into the host that can stop the sequencer, and found no other use of an ended attempt.
Today only the fault control fails an attempt in the middle of a call. Timeouts and refusals do it last.

## The simulation

Theme 17 fails nine attempts in ten for 2 to 15 s, or loses one step of every ballot for 8 to 25 s, beside crashes, splits and
handovers. Fault controls are global to a process, so the sequencer takes this one through its `Config`.

With the fix removed (`timer-outlives-its-attempt`), seed 17000000002 panics. With it, 150 seeds passed, and rounds resumed within 3.2 s of healing.
