# Review of rounds in steps

The reviewer is a model that wrote none of the code under review. It read commits 2459add and f60017f, and every change to an existing test from fc66d87 to 051d4d8.

## Safety

It found no way to make an honest certifier hold a slice with wrong roots or a wrong count of leaves. [The witness page](../../docs/reference/witness.md) has the argument. It found no wrong proof after `Extend`.

| Check | Result |
|---|---|
| 19 mutations of the verifier, the tree and the certifier, one rule each | Each fails a direct test. One guard, without which a hostile step panics the verifier, had no test at first |
| `FuzzSteps`, 1.8 million inputs | Nothing |
| The race detector: unit tests, and two shards of real processes at 4,000 spends a second | Nothing |
| 300 seeds of the simulation, after the fixes below | All pass |
| Four planted bugs | The simulation catches one, `steps-chained-in-the-order-sent`. With the other three, slices of several steps are refused or never held, and 300 seeds still pass. It has since gained a check for that: see [the second review](#a-second-review) |

## Bugs in the certifier, fixed

| Bug | Test |
|---|---|
| After a lost step, later ones could fill the shard's memory. The step was then turned away each time it was sent again | `TestALostStepGetsInPastTheLaterOnesThatFillTheMemory` |
| The 72 bytes kept for each 4-byte reference were charged after the bound was applied, so waiting parts could grow far past it | `TestTheLeavesOfEarlierStepsStayWithinTheBound` |
| Parts with no bytes cost nothing, so 65,536 could wait for each slice, and the loop looks through them at every message | `TestEmptyPartsAreBoundedInNumber` |
| A step whose parts disagreed on `More` was held or not by the order of its jobs. The roots were right either way | `TestDishonestSlicesAreNotAttested` |

## Bugs in the pacing, open at 051d4d8

Each case offers one of two simulated shards 2,000 spends a second for 20 s. The shard is up throughout.

| Case | Before steps | With steps |
|---|---|---|
| 600 ms each way to the certifiers | All 40,000 certified | 1,720 certified; 2,080 accepted spends expired |
| Parts take 600 ms | All certified | 1,632 certified; 4,675 expired |
| Three certifiers lose each first step, and ask for it | All certified | 6,546 certified; 520 expired |
| One of five honest certifiers takes 780 a second, and two liars answer `StepDone` but hold nothing | 18,680 certified; none expired | 7,960 certified; 2,000 expired. With the two silent, 25,323 and none |

1. A leader that is shedding says `Overloaded`, and the sequencer then never gives it a long wait or a booking. If it is late for a reason other than size, it stays late and so stays overloaded. Sending the flag only when the shard's last slice was in ends the expiries of the first two cases.
2. The window's limit in `nextStep` does not yield to deadlines, as the cap does. Yielding five rounds ahead ends those of the third, but fails the test of a tenfold overload.
3. A late or booked shard's drafts are for the wrong round, and are dropped. Its slices are then one window each, so it certifies about a quarter of the load at most, even with both changes.
4. With two liars, five `StepDone` messages are three honest ones. The window follows the third fastest honest certifier, while a slice needs the fifth. Missed rounds do not shrink the window.

## Changed tests

### The five checks of the simulation that had been weakened

Each is compared with the check before it was first weakened.

| Check | Verdict |
|---|---|
| Seed 31001: a leader cut off from the sequencer | As strict. The excuse is gone, and a new fault loses a leader's slices |
| Seed 9856: lost disks during a split | As strict. Both exemptions are gone, and a new fault stops the heirs at their split |
| Seed 140920: a certifier with flipped bits | Stricter. Its conduct is checked across restarts again, and a new fault flips bits in any certifier without counting it as faulty |
| Seed 92932: a quorum that needs a liar | Still weaker than at first, and much stricter than at fc66d87. One shard is excused for one round, if every sound certifier vouched for its slice and fewer than five did in all. That takes three faulty certifiers, which is beyond the promise. They need not lie, which the excuse at fc66d87 required of one |
| Seed 15314: time to drain | Still weaker than the first flat 30 s, which a limited rate cannot meet, and stricter than at fc66d87. Only the spends of a shard that has used its whole rate, less 10 s, may wait longer. Each acceptance counts once |

### The others

| Change | Verdict |
|---|---|
| `check_rounds.go` explains a root by a part and its slice's earlier steps | As strict. The parts only suggest leaves: the model must still reach each root, and refuses a state bound twice |
| `throttle_test.go` removed with the throttle | Weaker as it landed. Settling at capacity moved to a test of the whole shard, which asks for 75% in place of 85%, and limits the link but never the processor. Recovery was checked only at a quarter of capacity, and one slow round not at all. `recovery_test.go` now checks those two |
| `prove_test.go` calls `pace` | As strict. The test fakes the end of a delivery, and a real one calls `pace`. It used to pass only because the throttle queued an empty delivery each round |
| `sequencer/shards_test.go`: a stuck shard | Stricter. No round from 3 to 60 may be held up, where four of 29 could, and the shard must get back in |
| `tree/world_test.go` builds rounds in steps | Stricter. The same checks, and half of the rounds have several steps |
| `rare_test.go` uses the allowance; the simulation's `minStep`, relayed faults and themes | As strict, or stricter |
| Planted `leader-stays-when-left-out` now removes every handover | Weaker as it landed: no test of the aggregator failed without the rule of three missed rounds. `TestALeaderThatRoundsKeepLeavingOutYields` now does |
| Planted `proof-from-an-overlay` | As strict: it follows the code's text |
| `TestALeaderWhoseSlicesGetNowhereYields` | Stricter on time: two rounds, where it had two minutes. It no longer waits for the clients' answers |
| `TestAFlippedBitNeverBringsBackAnOldValue` | Stricter for cells, as every copy is hit. It lost the package's only check that a damaged file gives `ErrCorrupt`, which `TestAFileDamagedBeyondItsParityIsCorrupt` restores |
| The leaf store's pace, fault and scan tests | Stricter: 1.5 times the median in place of 2, a second life with slow merges, and exact page ends. `checkNoLeak` rightly counts the blocks of a merge in progress |
| The tests of backups, audits, clients, the gateway, the TypeScript SDK and the storage benchmark | As strict: new signatures and added cases |
| The *requeue* scenario, unchanged | Slightly easier: its count now includes the spends of a dropped draft |
| The reviewer's own edits to `witness_test.go`, `slices_test.go` and `rig_test.go` | Not judged here. They share helpers with the new tests, and change no assertion |

## A second review

The reviewer is another model that wrote none of the code. It read commits e018ed9, 8c72e86, 990754c and c4d3e6f, and every change to an existing test from a2e967a to c4d3e6f.

### Bugs in the pacing

| Bug | Shown by | At c4d3e6f |
|---|---|---|
| One liar that gives `StepDone` late, or just often enough to be waited for again, sets the window | With certification at 1.5 s, 12,800 of 60,000 spends are certified, and 59,600 if it is silent | New in that commit. Fixed in a863f91 |
| Two liars that never call a slice's last step done are never doubted | Beside one slow honest certifier, 1,556 accepted spends expire | Open. Fixed in a863f91 |
| A step that was held through a pause of 30 s left the rate at 19 a second. No slice was then large enough to measure it again | 164 of 10,000 certified, 20 s after the pause | Fixed |
| An idle leader kept its last paced slices, with their witnesses | Still held five rounds later | Fixed |

By reading, it found no data race, no part dropped as stale that was still needed, and nothing that two liars gain through `Echo`.

### The two replaced checks

| Check | Was the first check wrong? | Verdict |
|---|---|---|
| Seed 92932, `check_holders.go` | Yes: it asked for progress with three faulty certifiers, where liars look like a shard that is down. That seed now passes it, but 2 of 2,300 seeds of thin quorums do not. One of them, 5000001871, is now a regression seed | Both corrections are right, as each counts only what the sequencer can count. It also excused three crashes with no liar, which the argument does not cover. Tightened: a liar must have withheld its word |
| Seed 15314, `check_rate.go` | Yes: the seed still fails a flat 30 s, while its shard admits all that its rate allows | It also excused spends that were already accepted, which no rate delays. Tightened: each has 30 s from its acceptance |

With both tightened, 1,000 ordinary seeds, 1,000 of thin quorums and 1,000 calm ones pass.

### Slices of several steps

In a run with no faults, five certifiers must now hold each slice within a second of its offer, with the leader's count of leaves, unless its ballot has ended. Three bugs are planted: such slices are never held, later steps are refused, and only the last step is counted. The first calm seed catches each.

### The other changed tests

| Change | Verdict |
|---|---|
| `overload_test.go` asks for 85% of capacity, up from 75% | Stricter, and back to the throttle's figure |
| `enqueue` in `overload_test.go` and `late_test.go`; `newNetworkOf` | As strict: the same rates and assertions |
| Planted `requeue-dropped` | As strict: it follows the code's text, and drops the same entries |
| `docs_test.go` skips only folders named `.git` | Stricter. A file of that name used to end the walk |
| `wires_test.go` and `liar_test.go` in the client | As strict: a helper and a new argument |
| The simulated network drops stale parts on arrival | Harsher than the transport, which drops them only before they are written |
| The rest | Added cases and regression seeds only |
