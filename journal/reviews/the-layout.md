# Review of the layout

A review by a model that wrote none of the code. It compared the tree with the project's rules for layout, boundaries and words, and with what
[taking the replica apart](../taking-the-replica-apart.md) set out to do. It read `shard`'s wiring, `admit`, `flow`, `ledger`, `propose`, `sequencer` and `certifier` whole, and parts of
the log, the gateway and the Go client. The rest was covered by searches, a count over the syntax tree, the import graph and a search for repeated lines.

**Verdict.** The structure holds: twelve folders, no import that runs back up, and a `Replica` that only wires (17 fields and 24 methods, where one object had 61 and 151).
What was left was dense lines, and words that had gained second meanings.

## Dense lines

Counted in Go files that are not tests, test tools or generated.

| | Released | At the review | After |
|---|---|---|---|
| `if` statements | 3,395 | 4,830 | 4,840 |
| Headers that assign to an outer variable, count, or make a call for its effect | 116 | 40 | 0 |
| Headers such as `if x, err = f(); err != nil` | 98 | 38 | 0 |
| Conditions of four or more terms that mix `&&` and `\|\|` | 41 | 33 | 2 |
| Conditions of four or more terms with one operator | 50 | 47 | 22 |

The 24 that remain are plain lists of checks, such as a range or a hex prefix. The count cannot see an effect inside the condition itself. About 35 of those were found by
name and moved out. Atomics, rate limiters and `TryLock` stay in their headers, as Go programmers expect.
The tests and their tools had about 155 such headers more, and all but four were unpacked too.

## Findings that are fixed

| Finding | Fix |
|---|---|
| `heeds`, `heard` and `hasChecked` read like questions, and changed a promise, the clocks and a part's list | `heed`, `onReply`, `tickOff` |
| `flow` said that it was pure, and wrote a metric | The proposer writes it, and the layers test keeps `flow` from the metrics |
| Pairs of flags with impossible combinations: a registry's life, a disk's free space, the search for ceded ranges | Named states |
| *Flight* was a step in the window, a sealed round in the sequencer, and a packet in the datagram tests | `sealedRound`, `packet`. "In flight" keeps its ordinary sense |
| *Admit* was also trusting a claim, adding a replica, a bound in a generator, and giving out a token | `Credible`, `countNewcomers`, `tally`, *authorize* |
| *Ledger* was a replica's part, and in the manual all the leaves | The manual says *tree* |
| *Handover* was also a leader's leaving, and a voucher's | `yieldTime`, *transfer* |
| *Step* was also a job of the archiver's, and a row or a stage in the architecture page | `work`; the page is reworded |
| *Certified* was also a rate, and a method that took a position | `throughput`, `NoteCertified` |
| *Heir* was left in one variable. *Gift*, *tenure*, *armour*, *swamped* and *barren* were gone | Renamed |
| The glossary lacked admit, accepted, certified, ledger, applied, caught up, ready, patience, weight, flight, window and thin | Added |
| Written twice or more: the binary search of the rounds, the root of a stored subtree, a replica's being caught up | `Keeper.First`, `Ledger.CheckLeaves`, `Replica.caughtUp` |
| Nine files had two jobs | Split off: `config/keys.go`, `setup/options.go`, `certifier/load.go`, `check/{signatures,attest}.go`, `ledger/{jobs,room}.go`, `shardlog/tell.go`, `gateway/guard.go` |
| `AuditRequest.OneSubtree` was set by every gateway. Only the simulation left it off, and so audited by a path that nothing else took | Removed |
| The manual cut eight tests' names short, so they could not be searched for | Written out. All that it names exist |

## Findings that are not fixed

| Finding | Why |
|---|---|
| `Replica.Status` can start the timer of a memory shortage, through `ReviewHealth` | It is a small relative of the old `overloaded()`. Moving it to the tick changes when a shard calls itself full. The comment now says so |
| `admit` and `propose` get the whole `Ledger`, not a view | One appends to it, and the other builds its overlays. An interface would repeat some twenty methods. `prove`, for which a view matters, has one |
| `loadHost` and `logHost` point to the replica | They are the wiring. The parts hold them as interfaces of three or four methods |
| Eleven structs have three or more booleans | Those that were read are independent facts, such as which jobs run, or a public result |
| `benchmarks/run` starts a network without `test/testnet` | It measures `keelstone up` as a user runs it, and `testnet` starts each node itself |
| The explorer repeats the five rounds after which rounds are paused | It runs in a browser. In Go the rule is `rounds.PausedAfter` alone |
| *Patience* also ends the names of many timeouts; *door*, *lane* and *slot* each name private types in several packages | No package has two meanings of one, and renaming would touch public options |
| `keelstone maker` says *admitted* | It is a command's output |
| Files of the TypeScript client import each other's types, in two circles | Within one folder, and not read in this review |

## What was checked, and held

- The signature rule is `sigrule.Options`, the atomic write `disk.writeWhole`, and the paged reader `prove`'s `pageReader`. Tests start networks through `testnet`.
- `wire/messages.go` lists every message, peers compare a version, and an unknown kind is skipped and counted. The simulation runs `gateway/dispatch`.
- The test of late slices requires a quarter to be certified. With the backlog's memory bound removed, `TestUnansweredSpendsAreBoundedByTheMemoryThatIsSpare` fails.
- The architecture page takes a spend through ten rows, and returns to no package.
- Every released command and flag (244 pairs), exported declaration and protobuf field is still there. `TestEveryReleasesNetworkBackupsAndProofsSurviveAnUpgrade` passes.

## No change in behaviour

Seeds 1 to 200, or to 300 for the last, gave one digest before and after each batch of edits. Removing `OneSubtree` is a commit of its own, and does change the traces. An audit now takes a page for each subtree,
as a gateway's does, so those seeds finish 123 audits where they finished 349. All 200 pass. The two planted bugs whose text moved are still caught, each at its first seed.
