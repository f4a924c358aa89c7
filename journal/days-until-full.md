# Days until a shard is full

## The problem

Leaves are never deleted, and more machines take weeks to get. The alerts gave six hours' notice of a full disk, and watched memory only under a cap, with no date. A forecast must be right just after a restart. It must also ignore an hour at peak, which adds as many leaves as ten usual days.

## Where the pace comes from

| Option | Verdict |
|---|---|
| `predict_linear` over free disk and memory | `status` cannot use it, and it needs weeks of retention. The log, the memtable and a split all move those figures by more than a day's growth |
| Samples that each replica stores | A new file, and a new replica knows nothing |
| **The certified headers** | Each has a time and a count of leaves, and every replica has them all. 28 bisections read under 800 |

Bytes for each leaf are constants. Measured ones are mostly fixed costs in a small tree, and would forecast a young network full within days.

## Which average

The pace against the truth, by calculation, at 634 spends a second with peaks of an hour at 150,000. The package's tests check the last row.

| Average | One peak | A peak each week | Twice the traffic, after four days |
|---|---|---|---|
| A week's mean | 2.4 | 1 | 0.79 |
| Four weeks' mean | 1.35 | 1 | 0.57 |
| A week's median | 1 | 0.42 | 1 |
| Four weeks' mean, with the two busiest days cut to the third | 1 | 1 | 0.57 |
| **The higher of the last two** | 1 | 1 | 1 |

The first plan cut only the busiest day. But the days end at the newest round, so once a day a past peak lies across two.

## What it does not know

- A peak that comes once a month is left out of the pace, though it does use up room.
- A replica cannot tell whether others on its machine use its disk. It assumes so, since the other mistake would promise three times the days that there are.
- A shard's share of leaves is taken to be its share of subtrees. Somebody who grinds IDs can fill one sooner.
- A new replica's first 1.1 GB of subtree roots are not foreseen.
