# The last check since the sixth release

All testers and readers were models, and none had written what it checked. They shared one machine, often at a load of 60 to 200 on 32 cores.

## Testers

| Part | At | Found |
|---|---|---|
| The core: 22 recorded runs, about 1.1M requests, checked against each promise | d9ccdd46 | No lost or double spend, fork or wrong answer. [A survivor that proved no repeat](../bugs/leaderless-shard-proves-no-repeat.md), and [a pause](../bugs/sudden-distance-moves-the-lease.md) |
| Clients and vouchers | d9ccdd46 | A lost refund, a wrong balance, and a list that took minutes |
| Upgrades from the fifth and sixth releases | d9ccdd46 | Two ways for `archive set` to leave a gap, a `recover` that never ended, and a revived approval |
| A stranger with the README, the runbook and the vouchers guide | d9ccdd46 | 16 differences. It did not reach 15 alerts, `replace --site`, a real fork or `gomobile bind` |
| Five testers of the fixes for those | Up to 313b23fa | 14 more, of which [one was a wrong answer](../bugs/restored-seats-accept-a-rival-just-after-a-split.md). Most were faults of the fixes |

Each find is fixed, or among the README's known issues. Since every pass found new bugs, more are likely.

The core's tester loosened several rules of its own checker after reading seven alarms. Calls may end 2.5 s late, an *unknown* has 1.5 s of grace after a cut, a forgery may hear *conflict*, and *too late* from a shard that is down is only noted. No rule on safety was among them.

No tester has tried the fixes of `Sync` that gave way to itself, of `recover`'s advice, or of a change that is overtaken twice.

## Earlier testers' scripts

Of 205 on real processes at d9ccdd46, 192 were right. [The step of all clocks](../bugs/clock-step-stops-a-running-network.md) still shows. Twelve could not run, and so show nothing. Ten of those cannot run on the sixth release either.

| Script | Why it stopped | What stands in for it |
|---|---|---|
| `recover-forks-on-three-old-locks` | Its first spend is no longer certified behind its cut | A copy with one node fewer in that cut. It forks the sixth release, and is right now |
| `stray-spends-object-hangs-recovery` | It holds each write for 20 s, and a run now has one more | A copy that waits 90 s for its set-up, and not 38. It shows the bug on the fourth release, and is right now |
| `old-replicas-elected-in-running-network` | Its certifiers wait after a full stop | `TestReplicasOnOldDisksStandForNoElection` |
| `export-leaves-out-imported-states`, `import-checks-only-first-thousand-owners`, `import-takes-wrong-hash-from-shifted-row` | An import needs `--expect-states` | `TestArchiveMirrorAndExport`, `TestEveryOwnerIsChecked`, `TestAShiftedRowIsRefusedWhereverItStands` |
| `certified-spend-is-refused-as-overloaded`, `polls-of-accepted-spend-are-refused`, `stranger-uses-up-a-spends-passes` | Their load no longer overloads a gateway | `TestARestartedWalletIsNotToldRefusedOfASpendThatIsLogged`, `TestABusyGatewayHearsTheFewNewcomersOut`, `TestAStrangerCannotUseUpAnOwnersPasses` |
| `refresh-calls-a-true-proof-false` | A mirror's *unspent* needs `--max-age` | A copy that gives it, which is right |
| `ts-wallet-refuses-upper-case-payee`, `wallets-lose-change-in-a-power-cut` | The example wallets became the voucher library | Only tests of the parts: keys in upper case, and `TestAStoreSyncsItsFolderAfterTheRename`. `voucher-change.test.ts` has since played both on whole wallets |

## The simulation

8,000 new seeds at e8228159 had no fork and no stop. Four failed by [a fault of the checker](../bugs/simulation-ignores-receipts.md), and one showed [a known wait](../bugs/dead-shard-leaves-accepted-spend-unsettled.md#what-remains).

Of 412 planted bugs, 62 were run in order, and caught. Six more had not been caught after 10 to 25 minutes on starved cores, when the run was stopped: `cold-start-waits-for-nobody`, `cold-start-skips-the-archive`, `any-peers-lock-adopted`, `former-keys-claim-any-term`, `log-trimmed-past-a-copying-follower` and `leader-stays-when-left-out`. They may no longer be caught. Of the rest, only those of the wallets and of the newest themes were run.
