# Cold starts, switches and sites, on real processes

Someone who wrote none of the code recorded what clients sent and got while nodes failed, and checked that against [the promises](../../docs/guarantees.md). **No spend was lost, and no answer was wrong. The surge failed the checker's rule `unsettled`,** as seven proofs came late. The record is small: one run of each kind.

## Method

The build was 87a442c4, "Record four planted bugs that took longer to catch". The scripts and the second judge are those of [the last record](growth-on-real-processes.md#method), with seeds from 9303. Four networks ran at once on ten cores of a busy machine, on tmpfs. Scripted runs had 80 to 160 spends a second, a quarter from phones, and both judges. The harness's two had wallets and tills, and the promise checker alone.

## The record

Every run was checked for accepted spends settling, one binding for each state, one chain of roots, and proofs that verify.

| Further promise | What was done | Spends judged | Verdict |
|---|---|---|---|
| Old disks and power cuts lose nothing, and certify nothing twice | *old-disk-all*, *old-disk-all-but-leaders*, *old-disk-beside-liars*, *kill-all*, *kill-all-return-a-quorum*, *power-loss-all*, *lose-shard-zero*, *lose-all-shards* | 16,444 | Kept |
| Liars rebind nothing, failed rounds are queued again, and three seats down pause rounds | *lie-two-roots*, *lie-sign-anything-certifiers*, *lie-slice-rewrite*, *lie-slice-unsigned*, *slow-fifth-beside-liars*, *requeue*, *die-sequencer-certified*, *kill-three-certifiers* | 7,751 | Kept |
| A full stop needs no operator, and `recover` keeps what was certified | Every node killed three times, with one 4 s late. Then every shard destroyed and recovered | 5,289 | Kept. None was refused. The longest wait, in the recovery, was 28 s |
| An upgrade loses nothing, and waits for no dead machine | With the sequencer's site dead: switch, back, switch and finish. Then its return unstaged, a split and two wipes | 9,401 | Kept. None was refused. Rounds were up to 1.7 s apart at a switch, and **3.0 s at the finish**. The longest wait was 5.8 s, as the site returned |
| The release's data, backups and clients work on | Its network killed and opened, its backup restored, a split, a switch, and shard 0 recovered | 16,679 | Kept. While the shard was lost, 93 were refused, 27 expired and 10 ended unknown |
| Any one of four sites can be lost | Sites killed, silent, frozen, slow and flapping. A seat restored three times beside two liars | 10,529 | Kept. None was refused, and the longest wait was 2.7 s |
| Overload refuses the excess, and lets nothing expire | 16,000 a second for 12 s at two gateways on one core, with a leader killed | 13,432, a sixteenth | None expired or was lost, and none of 4,704 refusals was false. **7 of 7,433 accepted spends got their proofs late,** one by 12 s |

The three late spends that were traced were single calls, certified nine rounds before their deadlines. Their answers came within 0.1 s of each other, as the surging client finished. Whether the gateway or the client held them is not known. The last record met the same. The [known issue](../../test/known/list.csv) of late proofs in overload speaks of frozen certifiers, and here none was frozen.

The rule `denied` did not fail. [Its change](../bugs/denied-took-two-wallets-for-one.md) was read, though not the record behind it: it excuses only what the promise already leaves out.

## Earlier tries

On 15f4891f, with the same servers and seed 9101, the harness's 16 scenarios passed with 23,441 spends. So did a surge, whose client was too starved to offer its rate. Four scripted networks never became ready, because the script gave networks the same ports. A second try had that flaw too, and was stopped.

## Reading `status` as a stranger

With only the manual, the reader named a cause for seven of eight hidden faults at first sight. In the other, the machine's real disk was slow, and `status` gave 16 lines of `disk_slow` and nothing else. A second run showed one replica's slow link. The same noise also hid a `clock_skew` that had been shown 15 s before. Three replicas were called "running but silent" and also listed as "down", and the advice spoke of disks and `recover`, not of a restart.

## Not tried

Peak load, large trees, real disks, checkers, a quorum start, snapshots beyond the harness's old disks, programs that crash, kills during a switch, pruning, a bucket, TLS and the TypeScript SDK.
