# A liar that tells the truth

## The problem

Hundreds of thousands of seeds had passed, and a review then stopped the network for good in two ways, each with one lying certifier. Our liars signed anything, or sent garbage that no signature check lets through. Neither fault needed a false signature. One was a true prepare certificate in the wrong field at the wrong time, and the other a key that the roster still listed as former. The simulation threw retired keys away.

## Decisions

**Edit by reflection, not by a list of lies.** Scripts of the two faults would have guarded those two. The replayer files every value that it sees under its Go type, and finds the kinds of message by asking the decoder. An endorsement was added to locks while we worked, and was stripped and swapped with no change here. Only signing with a retired key needed a line.

**Keep a real certifier inside.** A lie counts only if it carries the nonce that its receiver expects. We first thought of copying fields of the same name from the receiver's last message, and dropped that on paper: a peer's inquiry and its answer both have a `Nonce`. The true answer to each receiver is the template instead.

**One story for a whole group.** A bad lock stops nothing until three honest certifiers hold it. So one seed drives the edits of a lie for all its receivers.

**Withhold until rounds stall.** A certifier takes one answer for each inquiry, so a liar that speaks at random wastes its turn. This is the only tactic that it has, and it applies to a random third of the kinds.

**One new ordinary fault.** The lock must be one that no log holds. A leader's entries are now kept from its followers for up to four rounds, and it is then stopped.

**Runs without a replayer keep their faults.** The choice is the plan's last draw, and the new faults join only those runs' menus. The price is that 13 of the 32 regression seeds now have a replayer and another story.

## What it found

Before the fixes, on 2bcbab9:

| Seeds | Failed | How |
|---|---|---|
| 600 of the theme | 65 | 21 panics as a term wrapped; 8 stalls with `no_base`, the liar's lock; 36 other stalls, unready replicas and expiries, all in runs with a replica's retired key |
| 1,000 of the theme, with no retired key used | 28 | All `no_base` |
| 2,000 ordinary | 18 | 13 panics and 5 stalls with a retired key. None was the lock |

The lock is rare outside the theme: with its fix taken out, one of 2,500 ordinary seeds failed.

With terms fixed and ballots not yet, 63 of 800 seeds were outbid for ever by a former key's Open.

**A new fault, in the released code too (7000001466, before the theme had wrong clocks).** A leader's first mark was at index 37. Four certifiers noted it, and a liar answered with index 3. The fifth highest answer was then above zero, which the log took for a marked entry of its own term. The replica led without its predecessor's last three entries, logged their states again, and said *accepted* for a second entry of each. A rival payload would have been told the same. It broke a promise in one seed of 1,500, so the simulation now checks the conduct itself, which failed 12 of 600.

**One that needed no replayer (3001630).** A shard builds nothing on its uncertified split. Under a certification delay of 3 s the sequencer took that for slowness and booked it three rounds ahead, and its spends expired. Both halves are now left out of rounds until the split is certified.

Two more failures were the harness's own: the fault that tampers with slices met an empty one, and the rogue sequencer an answer to a ballot that it had not opened.

## Planted

| Fix taken out | First seed |
|---|---|
| Any peer's lock is adopted | 7000000025 |
| Former keys count, and terms have no ceiling | 118 |
| Former keys count | 7000000204 |
| Terms have no ceiling | 7000000262 |
| One certifier vouches in place of three | 7000000003 |
| An answer below the first mark counts | 7000000025 |

Two second lines of defence were missed in 700 seeds each, and are not in the list: refusing an endorsed lock that lacks its ancestors, and refusing a relayed Open whose term the registry has not confirmed. Each matters only while three certifiers have an old roster and still owe the liar an inquiry.

## Cost

On a busy 32-core machine, with 8 workers, at 13a50d4:

| Seeds | Failed | CPU a seed |
|---|---|---|
| 8,000 ordinary, from 3010001 | 0 | 0.33 s |
| 1,500 from 7000010001 | 0 | 0.43 s |
| 200 of each of five other themes | 0 | 0.36 s |

The 6,000 from 3000001, at 26e6b9d, had 2.8 million lies of 45 kinds, and the last three failures above.
