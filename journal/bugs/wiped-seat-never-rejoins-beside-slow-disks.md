# A wiped certifier never rejoins beside two slow disks

**Found by** the tester of certifiers, a model, on real processes.

**How it showed.** Two certifiers' syncs took 2 s, and a third was wiped. It had not rejoined after 100 s, and spends failed meanwhile. With syncs of 1 s it took 52 s.

**Cause.** The newcomer needs five of its six peers, so one slow one. A vote on the chain takes four syncs in a row, here 8 s, and a ballot's timeout stopped growing at 8 s. Every ballot was given up before its fifth prepare vote.

**Fix.** A seat measures how long five took to enter the ballot, which is one vote's time, and adds twice that to the timeout. An outage looks the same, so it believes at most 8 s of it in ballot 1, and twice as much in each later one. The same network now rejoins in 37 s. With fast disks the addition is milliseconds.

| Option | Verdict |
|---|---|
| Let the timeout grow without a limit | Not built. It fits 8 s only in ballot 7, and each failed ballot costs a vote or two. After a long run of failures, one dead leader would cost minutes |
| Fewer syncs for each vote | Not built. It would only move the limit, and the order of the two files is what makes either enough |
| **Measure the vote** | Chosen |

**What it costs.** If five seats take seconds to enter a ballot, and its leader is dead too, the first ballot lasts up to 17 s in place of one.

**Test.** `TestASeatRejoinsBesideTwoSlowDisks`, with votes of 2 s, 8 s and a minute, and the planted bug `chain-ballot-ignores-slow-disks`.
