# New seeds after the redesigns

These seeds were played on the finished servers, and on two commits shortly before. No check found a fork, a loss, a wrong answer or a stop. One seed showed a known delay. A model traced the failures, and no check was changed. [An earlier run](last-seeds.md) had seven failures in 20,000.

| Commit | Theme | First seed | Seeds | Failed |
|---|---|---|---|---|
| dca3d364 | 128, destroyed replicas | 128000100000 | 5,000 | 0 |
| a7a82499 | 128 | 128800000000 | 3,000 | 0 |
| cc381493 | None | 9100000 | 8,000 | 1 |
| cc381493 | 122, certifiers that rejoin | 122800000000 | 2,000 | 0, and one was killed |
| cc381493 | 109, racing changes | 109800000000 | 2,000 | 0 |
| cc381493 | 110, a stolen operator's key | 110800000000 | 2,000 | 0 |
| cc381493 | 111, liars who ask for generations | 111800000000 | 1,000 | 0 |
| cc381493 | 123, a forgotten lock | 123800000000 | 2,000 | 0 |
| cc381493 | 90 and 108, forgotten and moved marks | 90800000000 and 108800000000 | 1,000 each | 0 |
| cc381493 | 129, repairs | 129800000000 | 2,000 | 0 |

That is 21,000 on one commit. In all, 11,000 were on rosters and rejoining, and 10,000 on repairs. The aim was 20,000 of each.

| Seed | Check | Cause | State |
|---|---|---|---|
| 9102550 | `left-waiting` | A shard's only replica was partitioned from the sequencer, and the gateway waited for it. The client heard *certified* 2.4 s after its deadline round | [Known](bugs/cut-off-replica-delays-an-outcome.md), and open. It explains two earlier seeds |
| 122800001924 | `process-died` | Its process was killed, probably by the sweep's limit of three minutes for a seed. The sweep ran at the lowest priority on an overloaded machine. It does not record who killed a process | Passes. Nine replays gave one trace, and the one that was timed took 5 s. It also passed in a sweep of the 100 seeds around it |
