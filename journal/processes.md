# Nodes as processes

## Who applies the memory cap

A node restarted by hand must get the cap that `up` was given. Had `up` put its children into control groups, that would need a second path. Instead `up` writes its settings into each folder, and every node enters its own group as it starts. The few megabytes that it has touched before then stay charged to the parent group.

Version 1 of control groups was run for real. Version 2 allows no process in a group that limits its children, so the first process moves itself into a child group. That path has only been tested against plain files.

## No orphans

Linux can signal a child when its parent dies, but macOS cannot. Each child instead holds a pipe from `up`, and stops when it closes. `up` uses the same pipe to stop them, and no signal: Ctrl-C has already sent the children one, and a second means "exit at once".

## Two networks chose the same ports

`init` picked a random run of ports, checked that they were free, and released them for the nodes. In the first run of the parallel tests, two networks picked the same run out of 200, and both failed to start. The picker now holds the first port as a UDP socket until it exits. Other pickers respect that, and the nodes' TCP listeners do not notice it.

Readiness has a related trap: another network's node on the same port would answer "ready". The answer therefore carries the node's key.

## Pacing the collector

Nodes keep a small heap and pass a lot through it. Go collects whenever the heap doubles, so it was expected to cost much. The pacer instead allows at least 256 MiB of garbage between collections.

`up --leaves 2000000`, then `bench --rate 50000 --duration 15s --connections 500`, on a busy 32-core machine (load average 15 to 20). Two alternating runs each; `GOGC=100` gives Go's default.

| Node | Collections, default | Paced | CPU s, default | Paced | Resident MB, default | Paced |
|---|---|---|---|---|---|---|
| Certifier | 36, 36 | 1, 1 | 6.27, 6.37 | 5.89, 6.03 | 59, 63 | 278, 287 |
| `aggregator-0-0` | 44, 46 | 7, 7 | 26.9, 27.1 | 26.4, 26.6 | 440, 429 | 560, 592 |
| Gateway | 48, 48 | 4, 4 | 49.1, 49.1 | 49.9, 48.1 | 119, 117 | 351, 351 |

p99 was 1,060 and 1,065 ms by default, and 1,060 and 1,055 ms paced.

The expectation was mostly wrong. The garbage is byte slices with no pointers, so a collection is cheap. Pacing saves 6% of a certifier's CPU and 2% of an aggregator's, and nothing measurable in a gateway, for 120 to 230 MB a process. It stays because seven certifiers share the machine and CPU is scarcer than memory there. It was not compared at the peak rate.
