# An independent check of the promises

The testers are models that wrote none of the product. They ran real processes over loopback, on AMD EPYC machines: the first on 14 shared cores, and the others on 32.

The newest is [the ninth check](#the-ninth-check-at-24ee91e). **Result, from bd240d8 to 7e35e90.** No record held a wrong proof, a second binding, a fork or a lost spend. **Once, 65 accepted spends expired with no shard down,** while every sync on the machine took about a second; their clients were told. **A burst of costly spends could shut a shard's door for 16 s,** which is fixed. The promise checker itself raised false alarms about recovered shards, and is fixed too. No run had a quiet machine, none passed 10,000 spends a second, and `--sick` was left out.

## The promises, and what checks each

A name in `code` is a rule of the promise checker, and one in *italics* a scenario. "New" marks what no recorded run covered before the fifth check, and "Sixth" before the sixth.

| Promise | Checked here by |
|---|---|
| Accepted spends survive, and end within ten rounds | `deadline`, `lost`, `unanswered`, `false-expiry` |
| One payload a state; a rival gets the proof; a retry gets the same; *refused* logged nothing | `rebound`, `unsigned`, `verdict`, `leaves` |
| One root a round, chained and consistent | `fork`, `chain`, `consistency` |
| Proofs verify and are never speculative, from a follower too, and are as recent as was asked | `certificate`, `proof`, `client` |
| Three certifiers down pause rounds and refuse spends | `paused`, and a probe by datagram |
| All five hold by datagram, where a refusal speaks only for its own request | New: `--wallets`, whose links lose and repeat 5% each way, and bench's phones |
| All five hold for P-256 owners; no round after a last round binds a spend | `last-round`. New: `--wallets`. Bench signs no last round, so that rule had never met a real process |
| *Too late* means under ten rounds away | New, in `verdict` |
| Attested slices bind nothing unsigned, rewritten or deleted, beside two liars | *lie-slice-…*, with `unsigned`, `rebound` and `leaves` |
| Dropped speculative rounds lose and duplicate nothing; a crash after signing lands on that root | *requeue*, *die-sequencer-certified* and the other kill points |
| Any quorum resumes; old, empty, damaged and full disks; splits and moves; ready means caught up; bad clients | The scenarios |
| Growing a shard loses nothing | New: *grow*, *grow-and-kill* |
| No expiry unless a shard is down or lies | The harness, in every scenario |
| A slow disk, link or processor loses the lead, and costs nobody their spend | `--sick`: at most 0.1% refused or unknown |
| The archive holds every round, leaf and signed spend | New: `--archive`. The product's own mirror must reach the last root that the checker read, with no gap |
| A restart from an outline gives the certified root | New: seed 81006, whose logs show 11 such starts. The usual trees are too small to keep one |
| A lost shard keeps all that was certified, and the archive gets no gap | Sixth: *lose-…* with `--archive`, and with `--wallets`, `--checkers` or `--upgrade-from`. Only what the lost log had accepted may expire |
| One attesting seat's memory is enough for the last seconds | Sixth: *lose-shard-and-four-memories* |
| All five hold with checker processes; a failed one costs no spend; a planted one attests nothing | Sixth: the whole deck with `--checkers` |
| Replacing the operator's keys costs no spend, even if nodes miss it | Sixth: *rotate-operator*, *rotate-and-kill* |
| The AVX2 verifier takes every good signature and no forged one | Sixth: seed 92009. The checker verifies with Go's library |
| An overloaded gateway's refusal logged nothing | Sixth: seed 92010 |
| Data of the last release opens, and is then recovered or rotated | Sixth: `--upgrade-from` |
| A thief of the operator's keys; a new TLS authority as clients see it; a withdrawn checker's key; `recover --backup` and `--hosts` | Not checked here: only by their authors' tests |
| A lookup's `pending`; how soon a refusal comes; overload; latency; disk writes a round; 200M leaves under a cap | Not checked here |
| Tokens, TLS, the datagram's secrecy, audits, backups, S3 and long archive outages, the TypeScript SDK | Not checked here |

The checker sees an acceptance by datagram or single call only with its result, so `paused` and `deadline` are looser for those than for streams.

## The ninth check, at 24ee91e

This came after the changes to admission, the lead and failover. Each run had an 8-core machine, passed at the first try, and broke no promise. The last two have the two fixes below, less the later exception for a backlog that is about to expire. Their tester wrote those fixes.

| Flags | Faults passed | Spends |
|---|---|---|
| `--seed 22001 --faults 32 --hand 8 --parallel 4` | 32 | 136,589 |
| `--seed 22002 --checkers --only '^checker' --hand 5` | 10 | 16,784 |
| `--seed 22003 --rate 500 --archive --wallets 20 --parallel 2 --hand 4`, with `--only`: kills, power loss, old disks, lost shards, silent gateways, partitions and a liar | 16 | 115,761 |
| `--seed 22004 --sick`: every scenario | 38 | 270,823 |
| As the first, with seed 22005 | 32 | 116,469 |
| As the third, with seed 22006 | 16 | 113,417 |

The simulation passed 4,344 seeds: 3,000 from 2200001, and 64 of each of the 21 themes, from 1000220001 to 21000220001. No run asked for over 500 spends a second, so none shows an overload.

Two ordinary tests had failed, and both causes are fixed:

- **A shard with little to do called itself overloaded** just after a recovery. See [a stall is not an overload](shard-floods.md#a-stall-is-not-an-overload).
- **Two nodes could not listen after a restart,** as their ports were taken. `init` chose ports from 10000 to 29900, and that machine lends those from 16384 to outgoing connections, the likely takers. It now avoids the range that the system lends.

## The eighth check, at 4ca4add

This came after the changes to whom nodes believe, to starts after a full stop, to the archive's read-back, and to the clients' retries and the datagram path. The machine's load was 21 to 150. All three runs passed at the first try, and no record broke a promise.

| Flags | Faults passed | Spends | Of those, bench's phones; wallets | Lookups | Proofs |
|---|---|---|---|---|---|
| `--seed 94009 --rate 1000` W: every scenario | 127 | 1,099,673 | 203,224; 27,369 | 308,976 | 1,269,734 |
| `--seed 94008 --rate 500 --checkers` W: every scenario | 137 | 579,902 | 104,585; 28,943 | 161,807 | 669,235 |
| `--seed 94006 --sick --wallets 20`: every scenario | 38 | 307,276 | 51,878; 32,594 | 91,149 | 390,997 |

W is `--archive --wallets 20`. A fifth of bench's requests were single calls. Another 255 faults passed on earlier commits, with 1.8 million spends (seeds 94001, 94004, 94005 and 94007).

| Promise that no recorded run covered | Now checked by |
|---|---|
| Old disks certify nothing again that the archive remembers, and `recover` loses nothing certified | *old-disk-all*. It stops the rounds first, to stay outside the window of loss |
| One replica of each shard with its newest disk is enough, with no operator | *old-disk-all-but-leaders* |
| A stalled replacement can be called off | *replace-and-cancel* |
| Replicas mend deleted and damaged rounds, bases, leaves and signed spends | *archive-loses-objects*, which then recovers every shard, and the mirror |
| Long runs of failed attempts kill no node, and let nothing expire | *certification-keeps-failing* |
| A shard's own far cut cannot end it | *lie-slice-far-cut* |
| *Expired* rests on a round dated after the request, unless its last round has passed | A new case of `false-expiry` |

Only their authors' tests cover retired keys, lying gateways, the SDKs' gate, a client's memory across requests, unreadable sectors, S3, tokens and the TypeScript SDK. No run here passed 1,000 spends a second, or used `--upgrade-from`.

**One fault was found, and is fixed.** In *replace-and-cancel*, four sitting certifiers and the newcomer were up. The newcomer notes marks before it can vote, so leaders saw five. They accepted spends for 3 s, refused them as *overloaded* for 2 s, and only then said *no quorum*. The record by the half second and the failed attempts showed that this was not the machine's load. A seat whose listed key does not sit yet now counts as vacant, like one with no checker.

The scenario at first allowed no acceptance at all after the two failed, as *kill-three-certifiers* does. With the fix, all four episodes still broke that rule; the three that were read had 407 to 472 spends. Its window now starts after 1.5 s, for which the guarantees allow spends to be logged. Those are stored, and are certified once rounds resume. To withhold their acceptance, the log would have to ignore a newcomer's notes, and the spends would be logged and wait all the same. That was not tried.

This repeats 16 scenarios in two minutes:

    go run ./test/faults --seed 94010 --rate 500 --archive --wallets 20 --parallel 4 --hand 4 --only '^(kill-(all|gateway|leader|three-certifiers)|(pause|mute)-gateway|requeue|lie-two-roots|power-loss-all|shard-down-past-deadline|old-disk-all.*|replace-and-cancel|certification-keeps-failing|lose-shard|partition)$'

## The seventh check, at 645d4ea

Another model ran each once, with the sixth check's shorthand. The first five overlapped, at a load of up to 165. No record broke a promise.

| Flags | Faults passed | Spends | Failed episodes |
|---|---|---|---|
| `--seed 93001 --rate 1000` W: every scenario | 121 | 899,363 | 0 of 16 |
| `--seed 93002 --rate 500 --checkers` W: checkers and lies | 17 | 54,236 | **1 of 4** |
| `--seed 93003 --rate 500 --checkers` W: losses and rotations | 12 | 148,866 | 0 of 4 |
| `--seed 93004 --rate 400` U: losses, rotations, splits and power | 8 | 117,559 | 0 of 2 |
| `--seed 93005 --rate 2000` W, with `GODEBUG=cpu.avx512f=off`: lies and crashes | 8 | 124,131 | 0 of 2 |
| `--seed 93007 --rate 500 --checkers` W: the two scenarios whose wait was mended | 8 | 41,635 | 0 of 4 |
| `--seed 93008 --rate 500` W, with the election fix below: every scenario | 121 | 446,597 | 0 of 21 |

The newest rule of `--lost` raised no alarm in these 20 losses.

**The failed episode was the harness's fault, and is fixed.** *checkers-of-three-seats* took "no replica is ready" to mean "no quorum", but none is ready during an election either. The lead moved 1.5 s after the kill, so the probe went 0.5 s before refusals began, while spends were still being accepted. The wait now needs the leader's own word too. The kept record was clean when judged afterwards.

Seed 93006 repeated the overload of two gateways on one core. Of 131,148 spends, 115,164 were refused and **4,584 ended unknown**, against none in seed 92010. The record was clean. The other runs shared that core, which is the likely cause; it was not tried alone.

### Trying to break the last changes to elections

These ran in the log's simulated shard, with three and five replicas, against f00739a too. A leader yielded every 4 s beside slow disks, a dead or lagging replica, a successor that dies, or two lying seats. No marked entry was lost, and no term had two leaders.

| Finding | Evidence |
|---|---|
| **Elections livelock when every replica's sync takes 0.5 s or more.** It is older than those changes | At 0.7 s, most seeds had no leader 30 s after a yield, nor after a kill with five replicas. A vote waits for its sync, but the voter stands again after 0.3 to 0.6 s, and its claim deposes the winner. Fixed: a replica does not stand while its vote is unsynced. Each case up to 1 s then took two syncs, and 420 simulation seeds passed |
| Holding the marks made one extreme case worse | Of three replicas one was dead and one 700 ms behind, with slow disks and two liars. Over 100 seeds the longest pause had the same median, 2 s, but its worst rose from 9.9 to 19.3 s; without the hold it was 8.7 s. In that seed the liars' rumours three times deposed a leader that had no first mark after 2 s |
| Marks resume when a yield lapses | Within 1.1 s, even if the host yields again every millisecond |
| A failed successor costs a little more | When it dies, the median pause rose from 1.0 to 1.2 s |
| A checker had one retry timer for all leaders. Fixed: each has its own | While a former leader's parts caused a new ask every 300 ms, the present leader was asked once in 5 s, against 11 times at 500 ms. Asks stayed bounded |

## The sixth check

Each is `go run ./test/faults` with these flags, and was run once. Counts are of the clean episodes. W stands for `--archive` and 20 or 30 `--wallets`, and U for `--upgrade-from` the last release. The machine's load was 25 to 660.

| Commit | Flags | Faults passed | Spends | Failed episodes |
|---|---|---|---|---|
| bd240d8 | `--seed 92001 --rate 500` W: every scenario | 86 | 331,126 | **4 of 15** |
| bd240d8 | `--seed 92002 --rate 500 --checkers` W: losses | 0 | | **3 of 3** |
| bd240d8 | `--seed 92003 --rate 500 --checkers` W: checkers and lies | 15 | 42,311 | 0 of 3 |
| bd240d8 | `--seed 92004 --rate 400` W: losses and rotations | 20 | 251,330 | **1 of 6** |
| bd240d8 | `--seed 92005 --rate 400` U: losses, rotations, splits and power | 16 | 272,422 | 0 of 4 |
| d2029a4 | `--seed 92007 --rate 500 --checkers` W: every scenario | 125 | 430,805 | **1 of 22** |
| d2029a4 | `--seed 92008 --rate 500 --checkers` W: losses and rotations | 12 | 137,689 | 0 of 4 |
| d2029a4 | `--seed 92009 --rate 2000` W, with `GODEBUG=cpu.avx512f=off`: lies and crashes | 8 | 74,542 | 0 of 2 |
| d333e71 | `--seed 92012 --rate 500 --checkers`: *two-at-once* | 6 | 18,159 | 0 of 3 |
| d333e71 | `--seed 92013 --rate 1000` W: every scenario | 121 | 813,545 | 0 of 16 |
| 7e35e90 | `--seed 92014 --rate 10000 --light --checkers` W: losses and rotations | 3 | 476,824 | **1 of 2** |
| 7e35e90 | `--seed 92015 --rate 500 --faults 24` U | 24 | 196,895 | 0 of 4 |
| 7e35e90 | `--seed 92016 --rate 5000 --light --checkers` W: losses | 4 | 621,278 | 0 of 2 |

Seed 92010 was run by hand, at d2029a4. Two gateways shared one core under 5,000 spends a second, four in five from phones, and one was killed for 3 s. Of 126,257 spends, 26,485 were refused, within 1.1 s. None expired or ended unknown, and the record was clean.

The tightened simulation passed 2,670 seeds, over every theme.

### Why episodes failed

| Where | What | Cause |
|---|---|---|
| 92001 twice, 92002, 92014 | `lost`, after a recovery | **The promise checker's, fixed.** It told the two logs apart by when a client saw an acceptance. But a single call sees that only with its result, and a retry may show the old position beside the new round. It now goes by each term's earliest acceptance. The same six records, of 1.26 million spends, are clean when judged again; their archives were not checked. A term that only slow single calls saw would still raise a false alarm |
| 92001, *slow-committee* and the next | 65 accepted spends of one shard expired. The record was clean, and bench on time | **The machine's disk, as far as could be told.** In those seconds a sync took 0.4 to 1.1 s, by the dates of the files in the next row. Rounds took that shard only every third to sixth time, and its lead did not move though both followers tried. Four tries with injected syncs of 0.3 to 1.2 s, steady and changing, let nothing expire. Not fixed; the guarantee now names the case |
| 92004, *lose-shard* | `recover` had not written its folders after a minute | The same stall: it was writing them, at 0.4 to 1.1 s a file |
| 92001, *lie-slice-delete* | The liar never lied | The harness's, fixed: the lead moved 0.2 s after it had picked the leader. The kill points can miss in the same way |
| 92007, *two-at-once* | A checker was not ready | The harness's, fixed: it waited for the checkers of a certifier that it had cut off |

The last three stopped before their records were judged.

### Checks that their authors had changed

| Check | Finding |
|---|---|
| The simulation's last wait counted a shard's debt to its rate | **Looser, and it hid a fault.** The door lets in two seconds' spends, and costly ones then weigh nine times as much. Its debt is now at most two seconds, and the wait is as it was. Seed 13000920004 fails without that. The price is that such a burst is partly forgiven; the stages that fall behind still slow the door |
| `--lost` | **Looser than it said.** A spend that the old log had passed by was excused if the new log certified it. It is now reported |
| The 13 rounds of expiries in *lose-…* | **Looser than needed:** they excused every shard, and the new log. They are gone, with the usual excuse until healing |
| The recovery tests' fourfold patience | It bounds only a hang, and no verdict rests on it. *lose-…* keep the one minute |
| Three planted bugs, aimed at moved code | Each is still the same bug, and is caught |
| The excuses for three faulty certifiers | Each now ends with its ballot. *Sound* still rests on a certifier's word that it is ready |
| Simulated audits | One that is open at the end must now finish. A new planted bug, which withholds the last page, is caught |
| The forger's flipped bit | Sound. It is in the last spend's S, after the roots are built, and tampering flips only another bit. A checker that takes unsigned spends is caught by the theme's first seed |

### A second reading

Another model read the tests that changed after d590bae, those of the sixth check included. It ran only the unit tests that it tightened.

| Check | Finding |
|---|---|
| `--lost` | **Looser than it said.** It goes by terms, so a term that went on after the loss had all its spends excused, as did a shard that was named as lost and was not. A doctored record showed it. A fresh spend that is sent over 8 s after the loss, and accepted in the lost term, is now reported. The seventh check met it with real records |
| The door's saving, once it may save 500 ms | **Looser.** With the new numbers the cap no longer bound while the rate climbs. A third step reaches it, and fails without it. The other test is exact, as before |
| The gateway's admission model | **Looser in one place:** it recovered under half its capacity, and now under two thirds again. The onset, the waits and the idle gateway are stricter. It plays only newcomers, so the model no longer has an overload on open connections, nor a late round in which nothing finishes |
| `TestWhateverAThiefSigned…` | **Looser:** it asked the code under test which splits are possible. It now works that out itself |
| The simulation at a restart round | It excuses only entries that no earlier round reached, and the restart has its own checks. It would also excuse an acceptance that the old log gave *after* the restart. Left |
| The slow link and `UseUpRate` | As strict: the rate must be at its floor, and the same refusal follows |
| The SDKs' liars, expiries and outcomes | The same assertions, on simulated clocks. The TypeScript case whose deadline moved has a new twin with the old one |
| `requireLogged`; `TestATimeoutIsUnknown…` | As strict: the same exact count, and the same outcomes |
| `FuzzSpends` | It drops only batches that were cut short. `FuzzMixedBatch` has the longer spends |

The reading found no way for 4f481b4 or 316abae to lose, double or strand a spend. A yielding leader answers *Again* only for spends that it has not queued, and still queues those whose state is in its log. A yield ends in a second, and a named successor must have reported its health lately. The price is that gateways try those spends every 50 ms meanwhile. The allowance for distance moves only one stage's limits, and the door still shuts when seven of a spend's ten rounds are used.

## The fifth check

**Result, at f4fcec2 and 3d43e45.** No record held a wrong proof, a second binding, a fork or a lost spend. **One phone was told *unknown* and not *expired*,** which breaks the first promise's rule `unanswered`; the Go SDK now finds such an expiry itself. **No `--sick` run passed whole.** Most failures came with a starved machine, but one did not: a starved sequencer refuses up to 1.2% of a spell's spends, against a limit of 0.1%. That is not fixed. No run had a quiet machine.

Each is `go run ./test/faults` with these flags, and was run once. Counts are of the clean episodes. W stands for `--archive --wallets N`, with N after it.

| Commit | Flags | Machine's load | Faults passed | Spends | With a last round | Lookups | Failed episodes |
|---|---|---|---|---|---|---|---|
| ec02980 | `--sick --seed 81001 --rate 2000 --light --hand 4 --faults 16` | 50 to 150 | 0 | | | | **4 of 4** |
| ec02980 | `--seed 81002 --rate 2000 --hand 4` W100, with `--only` | 80 to 150 | 14 | 401,712 | 13,114 | 113,076 | **1 of 5** |
| ec02980 | `--seed 81003 --rate 1000 --hand 4` W100, with `--only` | 40 to 90 | 32 | 238,917 | 35,001 | 64,285 | 0 of 8 |
| 2e0852a | `--sick --seed 81004 --rate 1000 --light --hand 3` W50 | About 80 | 32 | 855,630 | 76,035 | 253,915 | **2 of 13** |
| f4fcec2 | `--seed 81005 --rate 1500 --hand 7` W50: every scenario, with every proof | 100 to 160 | 108 | 1,515,501 | 61,759 | 424,536 | **1 of 17** |
| f4fcec2 | `--seed 81006 --rate 3000 --light --shards 1 --leaves 6000000 --hand 4 --wallets 50`, with `--only` | Over 100 | 8 | 122,308 | 3,740 | 34,355 | 0 of 2 |
| f4fcec2 | `--sick --seed 81007 --rate 1000 --light --hand 7` W50 | 170 to 240 | 0 | | | | **6 of 6** |
| 3d43e45 | `--sick --seed 81008 --rate 1000 --light --hand 6 --faults 24` W50 | About 125 | 6 | 153,696 | 13,365 | 44,819 | **3 of 4** |
| 3d43e45 | `--seed 81009 --rate 1500 --shards 2 --hand 2 --faults 4 --only shard-down` W50 | About 125 | 4 | 125,031 | 3,012 | 35,122 | 0 of 2 |

The last five were held to 12 of the 32 cores, which other tests shared. The failed `--sick` episodes stop before the check for expiries, but the promise checker had passed their records. 3d43e45 also changes how long a sole shard is waited for, and only the last two runs cover that.

### What failed

| Where | What | Cause |
|---|---|---|
| 81001, all four | Up to 63% refused, and in *sick-narrow-link-leader* 46% unknown. The records were clean | Other work starved the machine. In the episode that was traced, refusals began in the second in which bench itself began to send up to 3.8 s late |
| 81002, *shard-down-past-deadline* | A probe's lookup was refused as *gateway busy*. The record was not checked | The same: bench sent up to 16 s late |
| 81004, *sick-narrow-link-gateway* | 35 of 20,984 accepted spends ended *unknown* | **A bug in the Go SDK, fixed.** A stream that left a busy gateway never sent again what it had left there, and heartbeats kept that connection alive. It now does after 5 s |
| 81004 and 81008, *flapping-processor-sequencer*; 81008, *sick-processor-sequencer* | 243 of 21,712, 30 of 25,208 and 256 of 21,052 refused, with bench on time. In 81008 all came in the sickness's first 2 s, before the lead had moved | **The system's, and not fixed.** Inferred from the code: a stage that is behind saves up only 250 ms of twice the usual rate, and a paused leader gets its spends in a bunch. The first guess, that only a new network does this, was wrong |
| 81005, *shard-down-past-deadline* | `unanswered`: one accepted phone ended *unknown*, where 399 spends were told *expired* | **A gap in the SDK, fixed for Go's single calls.** Only the gateway that took a spend tells of its expiry, and only once. This phone missed that, and its retries got *no quorum*; why it missed it was not traced. It now reads the expiry from the newest cut. A test reproduces the outcome; one in 399 is too rare for 81009 to confirm the fix. Streams and the TypeScript SDK are unchanged |
| 81007, all six | Up to 96% refused or unknown in a scenario. The records, of 1,264,352 spends, were clean | Bench sent 16 to 28 s late. The tester ran its own unit tests on the same cores, by mistake |
| 81008, *flapping-far-link-follower* | 112 of 22,925 refused as *gateway busy* | Probably the machine: the benches of all three failed episodes stalled for 0.5 to 0.9 s in that second |

### Attacks on the rules for floods

- **A pause counted as a flood. Fixed.** One spend sent while rounds were paused, or the disk full, made every replica cut its readers of lookups from 16 to one. `TestAPauseIsNoFlood`.
- **A leader that sickens while both followers rest costs spends. Not fixed.** In the rig, after a flood, a leader whose link narrowed kept the lead for 5 to 10 s, and 2,502 to 4,442 of 25,000 were refused. None expired. Before those rules it was 5 to 9 s, and 1,741 to 3,240. The guarantee now asks for a follower that is not resting.
- `wire.Flooded` is taken from any replica of the shard, and not only its leader. The most that it does is slow lookups and a new leader's start, for 1.5 s.

### Tests that their authors had changed

| Test | Finding |
|---|---|
| `TestASoleShardsLastStepIsWaitedForLonger` | **It checked only the number in the agenda.** With the wait or its timer removed, the whole package passed. It now times a round, and catches both |
| `internal/shard/flow` | As strict. Of five mutations, one survived: the credit for a door that reopens. It has a test now |
| The SDK's back-off | **Its bound had gone from 150 writes to 250**, for 46 to 56 measured. It is 150 again. The stream's longer wait follows its rule |
| `TestACopyLeavesASourceWhosePagesGoNowhere` | Stricter: it fails without its guard |
| The leaf store's pacing | As strict: still exact, on a shorter lag |
| `TestHostsAreSpread…` | It looks only for the word "alone", but another test pins that wording |
| The harness's ports | The same blocks, and the same wait |
| The simulation's clients stop at a dead proof | Sound: the proof is checked first, and no later round may bind that spend |
| `sigcheck_test` | Every verdict is still compared. A malformed spend is invalid, so its ID is never bound |
| `TestOldRoundsAreThin…` | Stricter: 850 bytes for any round, against 1,024 for an idle one |
| The slow gateway's 1.44 s | Right: it is the documented 1.25 s, three round trips, and 10 ms |
| The simulation's excuses for three faulty certifiers | Each needs a liar and under five sound certifiers, so they hold within the budget. Two slacks: an excuse outlives its ballot, and *sound* now rests on the certifier's own word that it is ready |
| Its limit on a calm step | **Looser on slow plans,** by up to two jobs for each further part of the slice. Quick plans keep 250 ms |
| Its audits, a subtree a page | Each is still verified, and 40 seeds finished 17. Nothing requires that any finishes |
| Those in the [review of attestations](reviews/attestations.md) | The changes to the simulation's excuses, the slow step and the fuzzer's seed each only tighten. They were read, and not mutated |

## The fourth check, at 3addbc9

Each is `go run ./test/faults` with these flags, and was run once. The two shared 24 cores.

| Flags | Faults | Spends | Verdict |
|---|---|---|---|
| `--seed 50115 --rate 7000 --light --parallel 4`: every scenario | 113 | 4,967,492 | Passed |
| `--seed 50109 --rate 40000 --light --parallel 2 --hand 5`, with `--only` | 39 | 13,989,769 | Passed |

### The overloads

The setup is the second check's: `purego`, certifiers and aggregators on four cores, and two gateways. Gateways and bench share four more. Each run offered 1,514,845 spends. None expired, and none got a wrong answer. All but the last ran beside the fault runs, on separate cores.

| Case | Certified | Unknown | p99 of refusals | Slowest refusal |
|---|---|---|---|---|
| No fault | 334,192 | 0 | 1.3 s | 3.2 s |
| Two certifiers killed | 435,335 | 0 | 1.2 s | 3.7 s |
| 2% forged; three runs | 279,065; 309,955; 302,754 | 0; 0; 0 | 1.7 to 1.8 s | 5.8; 4.8; 7.8 s |
| 2% forged, and each shard's leader paused once for 2.5 s | 294,591 | 1 | 3.3 s | 9.4 s |
| 2% forged, with 16 gateways. Bench fell up to 1 s behind | 282,376 | 0 | 2.4 s | 8.4 s |
| The same, with 24 cores for gateways and bench | 274,826 | 0 | 1.8 s | 5.3 s |

The second run in the third row and the run in the fourth recorded a history. Both passed the checker, with the read-back of 1,530,612 states. The one unknown was not traced. The promises allow it, as a leader was lost.

In the third row no leader stepped down, and the gateways resent 40,000 to 50,000 requests a run, down from over a million. Without forgeries, the slowest refusals took longer than in the third check's 2.0 s and 1.3 s. That is one run of each, on a busy machine.

### Review of 3addbc9, and gaps

- Neither change touches what is logged or signed. The bound of 16 MiB a connection stays.
- **Sixteen gateways can now fill a leader's loop.** Its queue holds 4,096 callbacks, and each gateway's connection may take 256. It took 64 gateways before. Timers, finished jobs and other peers' messages wait in the same queue. `init` allows 200 gateways, and the scaling guide uses 11. The runs with 16 showed no harm and no leader stepped down, but the queue's depth was not measured. More than 16 were not tried.
- The wait in the connection is shorter, but still has no bound in time. The slowest refusals are close to the 10 s at which a spend ends *unknown*. A leader with fewer cores, or more forgeries, was not tried.
- The new test shows only that 256 messages are taken in. It does not check that the next one waits. The commit adds no test that a waking leader skips `shedLate`.
- The harness has no bound on unknowns or on the time to refuse. Only these runs check the fix as a client sees it.
- The README's limits now say that a refusal can take seconds on starved nodes. They no longer contradict the guarantee that a leader sheds what its link cannot carry. That guarantee is still not checked here.
- The list of promises covers the main five. Disk writes a round, and 200M leaves under a memory cap, are still not checked here.

Not repeated at this commit: seed 50114, the simulation, upgrades, *requeue* at peak load, records with every proof and the planted bugs.

## The third check, at fdce556

Each is the fault harness with these flags, and was run once. The first three overlapped with each other and with the simulation.

| Flags | Faults | Spends | Verdict |
|---|---|---|---|
| `--seed 50115 --rate 7000 --light --parallel 4`: every scenario | 113 | 5,029,993 | Passed |
| `--seed 50109 --rate 40000 --light --parallel 2 --hand 5`, with `--only` | 39 | 14,059,613 | Passed |
| `--seed 72301 --rate 8000 --light --hand 4 --faults 20 --dwell 5s`, with `--only`: paused, cut, mute, deaf, stuttering and slow-disk leaders; paused and deaf gateways | 20 | 1,725,705 | Passed |
| Seed 50114 as in the first check: `purego`, with the nodes on four cores | 2 | 6,734,733 | Passed, but 396,399 were unknown |

The simulation passed 4,500 seeds from 960001. It does not run the gateway, so it says nothing of the gateway's new rule for refusals.

### The overloads

The setup is the second check's. Each run offered 1,514,845 spends, and none expired. Up to three networks ran at once, on separate cores.

| Case | Certified | Unknown | p99 of refusals |
|---|---|---|---|
| No fault | 348,313 | 0 | 1.1 s |
| Two certifiers killed | 434,358 | 0 | 0.8 s |
| 2% forged; three runs | 317,609; 344,008; 338,420 | **22,543; 109,212; 62,227** | **9.6 to 11.2 s** |
| 2% forged, and each shard's leader paused once for 2.5 s | 353,143 | **22,203** | **10.1 s** |
| 2% forged, in trial builds that only add timers; four runs | 316,164 to 351,348 | 15,232 to 202,170 | 10.7 to 12.1 s |
| 2% forged, in a trial build with `maxBacklogMessages` at 1,024; three runs | 283,319; 288,836; 280,191 | 25; 0; 0 | 1.7 to 1.8 s |

The last run in the third row and the run in the fourth recorded a history. Both passed the checker, with the read-back. Each held over 1.1 million refusals, and the gateways resent over a million requests.

**Spends wait in the connection, where the leader cannot time them.** The transport stops reading a connection while 64 of its messages wait for the loop (`maxBacklogMessages`). A gateway sends a small message as often as every 2 ms. A starved loop takes them more slowly than that, and the rest gather in the sockets and the gateway's queue. The leader starts a spend's clock only when it takes the message, so neither bound on screening sees that wait. The gateway resends after 2 s, which lengthens the queue.

| Measured in the builds with timers | Result |
|---|---|
| A callback's wait for the leader's loop | Mean about 25 ms; never over 0.5 s |
| A screening job | Mean about 150 ms |
| An answer's wait to be written to the gateway | Never over 1 s |
| A gateway's message of spends or lookups, until it is written | 7% to 10% waited over 2 s |
| Unread bytes in a leader's socket | Up to 2.1 MB |
| A try's acceptance or refusal | 26% to 61% came after 2 s, or after the next try |

The last trial changed only that constant. It removed nearly all unknowns, and certified about 15% fewer. Its slowest refusals still took 4 to 6 s. It recorded no history and ran no other test, so it shows the cause and is not a checked fix.

The harness still has no bound on unknowns, and the README's limits still do not name this failure.

### Review of fdce556 and 08e3658

- No path was found that refuses a spend which one of its tries logged. An aggregator answers *Again* or *Refused* only before it proposes the spend, when the proposal was not taken, or to a rival. A logged spend that loses its leader gets *Unknown*. This rests on the transport delivering a message at most once.
- `shedLate` answers each spend that it drops, and batch sizing cannot stop the screening. A refusal of an accepted spend, resent after a failover, never reaches the client.
- A job's time includes its wait for the loop. One slow job, even of a few spends, cuts batches to 64, and at least five quick ones must follow to restore them. No run showed harm from that.
- `shedLate` does not ask whether the leader is waking. A leader paused for over 1 s with over 1,024 spends waiting refuses them as overloaded, where *Again* would serve. The refusal is true. This was read from the code, and not reproduced.

Not repeated at this commit: upgrades, *requeue* at peak load, records with every proof, the simulation's themes and the planted bugs.

## The second check, at 08e3658

Each is `go run ./test/faults` with these flags, and was run once. The first four overlapped, so the machine was busy.

| Flags | Faults | Spends | Verdict |
|---|---|---|---|
| `--seed 50115 --rate 7000 --light`: every scenario | 113 | 4,853,036 | Passed |
| `--seed 61207 --rate 4000 --shards 3 --dwell 8s`: every scenario, with every proof | 113 | 5,439,830 | Passed |
| `--seed 50109 --rate 40000 --light --hand 5`, with `--only` | 39 | 13,802,449 | Passed |
| `--upgrade-from OLD --seed 50108 --rate 25000 --light --shards 2 --leaves 2000000 --hand 1 --only '^(kill-all\|power-loss-all)$'`, from fc66d87 | 2, after 2 upgrades | 3,783,156 | Passed |
| `--seed 61208 --rate 150000 --light --shards 1 --leaves 20000000 --memory-cap 2GiB --only requeue` | 1 | 1,060,048 | Passed |
| Seed 50114 as in the first check: `purego`, with the nodes on four cores | 2 | 14,020,782 | Passed, but see below |

The simulation passed 7,800 seeds: 3,000 each from 930001 and 940001, and 300 of each theme, from 1000930001 to 6000930001. It caught all 40 planted bugs.

### The two overloads again

The setup is the first check's, below, with two gateways. Each run offered 1,514,845 spends. Two networks ran at once, on separate cores.

| Case | Certified | Unknown | Expired |
|---|---|---|---|
| No fault | 357,763 | 0 | 0 |
| Two certifiers killed; four runs | 440,114; 441,676; 448,818; 440,350 | 0 | 0 |
| 2% forged; three runs | 234,523; 255,196; 231,344 | **519,211; 483,301; 409,176** | 0 |
| 2% forged, with IFMA, where this is no overload | 1,500,000 | 0 | 0 |
| 2% forged, in a trial build with `resendAfter` at 8 s; two runs | 332,939; 314,019 | 0; 2 | 0 |

The last run in the second and third rows recorded a history. Both passed the checker, with the read-back.

**The gateway's resends cause the unknowns.** It sends a spend again after 2 s without an answer (`resendAfter`), and marks it as maybe logged. From then on no refusal is final. The spend goes again every 500 ms until it is 10 s old, and ends *unknown*. The gateways resent 3.2 million requests in each of the first two forged runs, against 44,000 with no fault.

The trial build changed only that constant, and resent under 400. It is not a fix: its median refusal took 1.7 s or more, and its slowest over 7 s. So a starved leader answers far later than its 500 ms bound on the signature queue suggests. Where that time goes was not found. Those two forged runs also changed leader once and twice, with no node down.

Seed 50114 meets the same thing, as the harness sends 1% forgeries. It certified 5,523 spends a second and left 1,637,655 of 13,482,972 unknown. Its four rounds of probes took 40 to 80 s each. They passed narrowly, since the limit of a minute applies to each probe in turn.

### Gaps

The first check's list omitted these.

| Promise | Checked by |
|---|---|
| Dropping 300,000 speculative spends loses and duplicates none | *requeue* with seed 61208, which re-queued 454,032 |
| A crash between signing and storing lands on the certified root | *die-sequencer-certified* and the other kill points |
| Disk writes a round do not grow | Not checked here |
| A dead shard delays only its own spends; a failed sync stops the node; flipped bits are repaired | The scenarios, though none bounds the delay |
| A leader cut off from the sequencer misses no round | The simulation's theme from 2000000000 |
| A leader sheds what its link cannot carry | Not checked here. The guarantees promise it, and the README's limits say that it does not |

The harness has no bound on unknowns, so it cannot see the remaining failure. The README's limits do not name that failure either.

## What failed in the first check, at 6ae625b

Both use three shards, built with `-tags purego` (the signature code of a machine without AVX-512 IFMA). All certifiers and aggregators share four cores, which certify about 14,000 spends a second, and are offered 50,000. Gateways and bench have other cores.

The harness found the first: with `--seed 50114 --rate 50000 --light --shards 3 --parallel 1 --hand 2 --dwell 13s --only '^(kill-leader|kill-certifiers)$'`, *kill-certifiers* got no probe certified in a minute. Goodput fell as low as 250 a second, 898,000 spends were *unknown*, and leaders changed eight times. The record passed the checker offline; there was no read-back. Plain runs of `bench --rate 50000 --duration 30s --seed 1` then took the causes apart:

| Case | Certified | Unknown | Expired |
|---|---|---|---|
| No fault | 412,273 | 1 | 0 |
| No fault, at fc66d87 | 128,715 | 603,096 | 10,800 |
| `--hostile 0.02 --hostile-kinds forged` | 140,391 | 501,173 | 0 |
| Two certifiers killed about 3 s into the load; three runs | 468,382; 495,270; 488,928 | 117; 10; 168 | 23,080; 679; 17,293 |

1. **Forgeries turn overload into collapse.** A leader spends about 65% of its time on signatures, and over 50% on checking failed batches singly. The queue in front of that is bounded by count (400,000) and not by time, and the admitted rate is applied only after it. That this queue is what times spends out is inferred from the code.
2. **Accepted spends expire though no shard is down.** No leader changed. In the first of the three runs no attempt had failed by round 22, and shard 1 had finished 10 steps, against 101 and 63 for the others. The cause was not found. Clients were told *expired*, so the first promise holds.

Both remained at 5f8b498, which changed the window. With forgeries, 158,493 were certified and 542,701 unknown. With two certifiers killed, three runs expired 7,649, 0 and 5,104. The plain runs recorded no history.

## What passed in the first check

Each is `go run ./test/faults` with these flags, and `--light` unless it says otherwise. Most also have `--only`.

| Commit | Flags | Faults | Spends |
|---|---|---|---|
| e018ed9 | `--seed 50105 --rate 6000`: every scenario | 108 | 3,425,013 |
| e018ed9 | `--seed 50107 --rate 6000 --shards 2`: the lasting faults | 5 | 810,333 |
| e018ed9 | `--seed 50109 --rate 40000` | 39 | 15,288,422 |
| e018ed9 | `--seed 50110 --rate 6000 --shards 2 --dwell 13s` | 20 | 2,479,356 |
| e018ed9 | `--seed 50111 --rate 4000 --shards 2 --replicas 5`, with every proof | 12 | 311,549 |
| fc66d87 to e018ed9 | `--upgrade-from OLD --shards 2 --leaves 2000000`, seeds 50106 and 50108, rates 8000 and 25000 | 6, after 4 upgrades | 4,466,906 |
| 6ae625b | `--seed 50112 --rate 200000 --shards 2 --leaves 2000000 --memory-cap 2GiB`. Bench managed about half of that | 4 | 3,637,967 |
| 6ae625b, `purego` | `--seed 50113 --rate 70000 --shards 3 --dwell 8s`. Bench managed 30,000 | 3 | 2,218,620 |
| 6ae625b | `--seed 50115 --rate 7000`: every scenario | 113 | 5,269,180 |

The two rolling upgrades refused no valid spend and left none unknown. The other two crashed every node of the old release at once. The check for repairs ran only in those with seed 50108, where it misnamed the log's counter; `keelstone check` covered the logs.

After the last fix, at 93c427d, 16 of those scenarios ran again on a new seed, with 114,236 spends, and none broke a promise. A second reader accepted the later start of *replace-and-cancel*'s pause: five certifiers still run there, so what is logged in the 1.5 s that the guarantees allow is also marked, and waits.
