# An independent review

The review was made by a model that wrote none of the code, by reading. Each bug below was first shown by a test that failed, except where
it says otherwise. [assumptions.md](../assumptions.md) has what was checked of the libraries and the file system.

**Read in full:** `proof`, `proof/witness`, `tree/insert`, `chain`, `ballot`, `certifier`, `sequencer`, `fence`, `intake` and its `wal`,
`aggregator`, `wire`, `loop`, `gateway` and `client`. **In part:** `tree`, `leafstore`, `history`, `disk`, `transport`, `roster`, `node`, `backup`, the Go
of `sigcheck` and `hashbatch`, and the TypeScript SDK's outcome rules. **Not read:** the assembly and its generators, `genesis`, `operator` and the commands.

No way was found to certify two roots, bind a state twice, prove two answers, or sign before a sync. The bugs were all at the edges, where the
simulation does not look: it has no client, counts neither memory nor processor time, and seldom lands a large batch between two callbacks.

## Bugs fixed

| Bug | Why the tests missed it | Fix | Test |
|---|---|---|---|
| A lying gateway could replay an absence proof up to 30 s old as an expiry. One client was told *certified* and then *expired* for the same spend. Both SDKs had it | The minimum round was set for lookups only | An expiry is no older than any round that the client had verified | `TestAnExpiryOlderThanARoundAlreadySeenIsNotTaken`, and one in `outcomes.test.ts`, written after the fix |
| A leader that found a damaged bucket crashed on a nil snapshot if spends were screened before it stepped down, one callback later | It takes a batch in that gap, so it needs real load | They wait, and are sent back | `TestSpendsThatArriveJustAfterDamageAreSentBack` |
| One lying certifier could exhaust any node's memory: 100,018 bytes of CBOR decoded to 48.8 MB, and 2 MB to 132 MB. A connection may have 64 messages waiting | Bounds were on bytes. Liars in tests send wrong values, not large ones | Its lists are bounded before decoding | `TestASmallMessageFromACertifierCannotTakeMuchMemory` |
| It could have a leader read and send 1,024 log entries of any age, or one entry 1,024 times, every 50 ms, in any number of jobs | The same | Uncertified entries only, once each, one job a certifier. Slices every 250 ms, not 50 | `TestALyingCertifierCannotMakeALeaderReadItsLogOverAndOver` |
| It could send a peer its knowledge at will, each time with hundreds of signatures to check on the voting loop | The same | One answer for each inquiry | `TestAPeerIsHeardOnceForEachInquiry` |
| It could repeat one handover thousands of times in a list, at five signature checks each, ahead of a replica's next round | The same | One check an epoch | `TestEpochs`, written after the fix |
| It could ask for old rounds, which no certifier needs, and take all of a replica's 64 reads of history | The same | The role may not send those | `TestACertifierMayNotAskForOldRounds` |
| A WebSocket write that began just after its stream was cut off could block for ever, holding its backlog and any shutdown | The library clears the deadline at each write | The sweep for stuck writers cuts off again | `TestAWriteThatOutlivesTheCutOffIsEnded` |
| With 1.86 million IDs ground to one 16-bit prefix, no replica could be rebuilt from a peer again: a page is a whole prefix, and a message at most 128 MiB. Calculated from the bounds, not run at that size | Tests grind thousands of IDs, not millions | A page may come in parts | One with a tiny bound, written after the fix. `TestACopyTakesEachLeafOnceInPagesOfBoundedSize` has replaced it |

For the memory bound, the CBOR library's own limit on array length was considered first. At 1,024, the least that honest messages need, nested
lists would still multiply a message by about 65 (calculated, not run). So a 30-line scan adds up the lengths before anything is allocated.

## Seen and left

| What | Why it is left |
|---|---|
| *Refused*, *accepted* and a deadline are the gateway's word, so a lying one can call a pending spend refused or expired | Signing them would cost a signature an entry and still bind only the leader. The guarantees say so |
| A prepare certificate's ancestors are not signed. A liar can strip them from a lock that a starting certifier adopts. If that certificate was also never marked, its sequencer is lost, and two other certifiers stay silent, the next ballot finds no base until a sixth answers | Argued, not reproduced. It needs all of those together, and is not a fork. Refusing such a lock would weaken the catch-up that safety rests on |
| A liar can still fill its 64 waiting messages on each connection with bad signatures, and draw a slice four times a second | That slows a node by a bounded amount. Not measured |
| A lying aggregator or gateway can still decode to much memory | Progress already assumes that they only crash |
| A scan of the leaf store still holds one whole 16-bit prefix in memory. Several million IDs ground to one, at 65,536 hashes each, would strain a 2 GiB cap at each restart, and past 3.7 million a running replica cannot be backed up | The cure is a full ID as the cursor of scans, copies and backups, which is too wide a change to make unmeasured. Since done, but for the time that a copy takes: see [the leaf store](../leaf-store.md#a-crowded-prefix) |
| One lying gateway fails an audit, or drags it out with tiny pages | It gives an error, never a false pass. Name another gateway |

## Design

| Check | Finding |
|---|---|
| Imports run one way | They did, but the architecture's table was wrong: `node` imports `backup`, which was listed above it, `ballot` imports `fence` within one row, and a dozen packages were missing. `test/layers` now reads the table and checks every import, under all build tags |
| No logic twice | A search for repeated runs of six lines gave 105 pairs. The first 60 are generated code, import blocks, declarations, runs of `case` or lock lines, and test steps. Reading found what it could not: versioned CBOR three times, reopening a damaged cell three times, encoding leaves twice, and comparing ballots and prefixes twice. Each is now written once. `insert` keeps its own ordering of leaves, which copies no ID, and `tree` and `leafstore` each keep an `inParallel`: one has the caller work too, and the other is ten lines round `errgroup` |
| No dead code | `deadcode` found three functions, all public API of `proof`: `LoadFile`, `ParseHeader` and `VerifyState`. They stay. Reading found `history.Store.Truncate`, and a case in the leader that passed the sequencer messages which it ignores. Both are gone. `Registry.Claimed` serves only tests, in other packages |
| Short functions, one job a file | Generated code aside, no function in the product is over 50 lines, and no file over 330. An example has one of 54, and tests go to 69. Sending entries again moved out of `slice.go` |
| Comments | A search for diary phrases, to-dos and names from outside the project found none |

## Tests that were changed after they failed

| Change | Verdict |
|---|---|
| `TestANewSequencerCarriesOnAtOnceFromEachStep`: 150 ms plus *two* delays | The reason is right, and the bound was too wide. Only 3 of its 12 cases have a full pipeline, and they take 4.53 s at a delay of 2.5 s; the others take one delay, and had 2.5 s of slack. Those three now get 2 s more, the rest none, and the required 1.5 s is added, where a failover costs 1.51 s |
| The slow-shard test: 30 rounds in 33 s, up from 31 | Not needed: it takes 29.04 s. Back to 31. The rest of that change is stricter |
| The simulation's `needless-expiry` counts only rounds that closed after the spend was accepted | Right: an earlier round cannot hold it. But once slow shards were asked rounds ahead, their request dated the round for every shard, which excused too much. It is now dated by shard 0's request, or else by its proposal |
| `TestReplicaCatchesUpBeforeItAnswers` ignores `FlipBit`'s error | No weaker than before, but it could have flipped nothing. It now requires a flip in each folder |
| `TestAdmissionStopsBeforeABacklogCanExpire` uses distinct states | As strict. The old test sent duplicates by mistake |
| The *requeue* scenario checks its count after the promises | As strict: the same threshold, still fatal |
| *failed-sync* fails one sync, and *power-loss-all* requires every replica to die | Stricter |
| A node may stop with the leaf store's failure after an injected failed sync | As strict: only in a life that had one |
| Three rare bugs left the planted list | That left their fixes with only regression seeds, which drift. Each now has a direct test in `internal/aggregator/rare_test.go`, which fails with the bug put back |
| An audit's progress is 256 rising steps, not exactly two | As strict, for the new paging |
| `TestRoundsConsistencyAndAudit` expects 256 pages, read again | As strict about the result and the resumption: a repeated page changes the count, and the audit cannot finish unless the gateways are lost at exactly 0.5. The shares between are only required not to fall |

## Five checks that had been weakened

The first review passed four of these as right or acceptable. A second reading found all five weaker than before they failed, which the project's
rule forbids. Each weakening was taken out. Three were bugs in the product. Two checks asked for something impossible, and have exact
replacements, which a model that did not write them has yet to review. [simulation.md](../simulation.md#undoing-five-weakened-checks) has the detail.

| Seed | The weakening | Now |
|---|---|---|
| 9856 | No more disks were lost while a split's range might lie on one | The first check. A rebuilt replica copies the range that its shard gave away, and is not ready without it |
| 140920 | A certifier with flipped bits could forget its word at each start | The first check. Its files carry parity |
| 31001 | Four rounds a term were excused for a leader cut off from the sequencer | The first check. Followers relay, and it misses none |
| 92932 | Every shard was excused while a quorum needed a liar, and for 3 s more | Replaced, in `check_holders.go`. One round is excused for one shard, if every sound certifier vouched for its slice and fewer than five did in all. That takes three faulty certifiers |
| 15314 | The last wait grew by 0.225 s for each waiting spend | Replaced, in `check_rate.go`. All is due in 30 s, except the spends of a shard that has accepted its whole configured rate for all but 10 s of the wait |

## What the review missed

The large sweeps of the simulation then found bugs in code that had just been read in full. The worst: a leader that reloaded its tree and led
again in the same term forgot its unmarked entries, and could accept a rival of one. The reading had taken a term and a spell of leading to be
the same thing. [simulation.md](../simulation.md) lists the rest. Reading was better at what the simulation cannot see, and worse at orderings.
