# A step of every clock stops a network that has a dead node

**Found by** the tester of rounds and clocks (a model). **It is open:** the only fix lets a state be spent twice.

**How it showed.** One certifier was down, and every other node's wall clock was stepped 11 s forwards at once. No round was certified until that certifier returned, or the operators ran `resume --last-state`.

**Cause.** A node takes ten seconds on either clock for [a return to a snapshot of memory](snapshots-of-memory.md). If all do so together, none can vouch for the others, and they wait for every node.

**The fix that was tried** counts only the monotonic clock. But a virtual machine that is put back takes up that clock where the snapshot left it. Only its wall clock is then set right, by the same call that time synchronisation makes. So these two histories end with the same memory, clocks, bytes and messages on every node that runs:

1. X is down at round N. All wall clocks are stepped forwards.
2. X is down at round N, and the other machines are snapshotted. X returns, and the network runs on to M. X falls silent, the others are put back, and their wall clocks are stepped forwards. The archive went back with its machine, or was out of reach meanwhile.

Whatever goes on in the first certifies N+1 twice in the second, although X remembers it.

**On real processes.** A script froze every node but X, ran a copy of the folders with X until a spend was certified, and ended that. It stepped the frozen processes' wall clocks by 11 s and woke them. Their monotonic clocks had moved by under 3 s, as in any stall.

| Build | The spend's rival, in three runs with no archive and one with the default |
|---|---|
| Only the monotonic clock counts | Certified in all four |
| As it is | Certified in none |

**Other signs that were considered.**

| Sign | Why it fails |
|---|---|
| `CLOCK_BOOTTIME` | It counts a sleep that the kernel knew of. A hypervisor need not tell it |
| A VM generation ID | A change shows a snapshot. No change shows nothing, as not every hypervisor has one |
| Connections that are still open | Those among the machines that went back are, and X had none in either history |
| The archive has no later round | Nor has it in the second history. Operators who accept that risk have the [quorum start](../starting-on-a-quorum.md), which also ends this wait |

**What avoids it.** Clocks that are slewed, or stepped on one machine at a time: three seats that have not jumped let a node in at once.

**Test.** `TestASleepMayShowOnEitherClockAlone` keeps the guard.
