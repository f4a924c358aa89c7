# A forger's spends are checked apart

**Decision.** A gateway marks the spends of a caller who has had one refused as forged in the last minute. The leader checks the marked signatures as a batch of their own. The mark changes nothing else.

**The problem.** A batch of signatures is checked as one sum. If that fails, [a search](signatures.md#forged-signatures) finds the bad ones, and eight in 1,024 make the batch cost four times as much.

`BenchmarkForgeries` in `internal/shard/admit`, with Ed25519 and AVX-512, on one core of a busy shared machine. Three runs each, in µs a spend. With no forgery it is 2.2 to 3.0.

| One caller's part of 1,024 | Not marked | Marked |
|---|---|---|
| 1, forged | 3.7, 3.8, 3.8 | 2.2, 2.2, 2.6 |
| 8, all forged | 7.9, 9.9, 10.1 | 2.0, 2.1, 2.1 |
| 102, of which 8 are forged | 8.3, 8.5, 8.8 | 2.8, 2.9, 3.1 |
| 102, all forged | 6.5, 6.7, 6.9 | 2.5, 2.6, 2.9 |
| All, of which 8 are forged | 8.1, 8.3, 9.3 | 8.5, 8.8, 8.8 |

The last row is what is left: a forger who shares everyone's token, or who is a new caller each time, costs what it did. Each caller can spoil one batch a minute for each dispatcher.

## Other designs

- **A queue of their own for suspects, shed first.** This was my first plan. But callers share tokens, so one forgery a minute would have made a whole maker's phones second class. The gateway already limits wasteful callers by how much they waste.
- **A quicker search.** The search is within a sixth of checking every signature singly, and no halving does much better at eight in 1,024, since each sum has 0.1 ms of fixed cost. On paper, a small sum of 16 signatures in each lane would
  bring that case to about 6 µs, and so help the last row by a third. It is new arithmetic on the path that decides who may spend, so it was not built.
- **Smaller batches after any forgery.** On paper about 7 µs, and everyone pays for a while.

**A mistake.** The first table took zero for a time long past. Under the tests' simulated clock times are negative, so every caller was a suspect. The test with two callers showed it.
