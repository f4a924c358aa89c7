# The baseline

**b192316** is the first commit that did the main job. On a 32-core AMD EPYC without AVX-512, the highest rate that it holds with p99 at most 2 s is **90,000 spends a second** (80,000, 90,000 and 90,000 in three runs).

It is no plain first version: it already had the leaf store, the packed tree and the vector verifier. Their gains are measured in their own entries, and do not show here.

## Against 39e3271

The two commits ran alternately, three times each, on one quiet virtual machine (Zen 3), each with its own `bench`. A run starts a new network and climbs until p99 is over 2 s.

    git worktree add ../baseline b192316
    go build -C ../baseline -o bin/keelstone ./cmd/keelstone
    go run ./benchmarks/run -keelstone ../baseline/bin/keelstone -up '--leaves 20000000 --gateways 3' \
        -rates 50000,60000,70000,80000,90000,100000 -duration 12s ladder

| Spends a second | Baseline: p99 of each run, ms | 39e3271 |
|---|---|---|
| 50,000 | 1,331, 1,157, 1,165 | 1,121, 1,116, 1,116 |
| 60,000 | 1,239, 1,226, 1,206 | 1,139, 1,132, 1,132 |
| 70,000 | 1,341, 1,275, 1,265 | 1,157, 1,149, 1,152 |
| 80,000 | 1,700, 1,434, 1,413 | 1,190, 1,175, 1,162 |
| 90,000 | **2,330**, 1,628, 1,603 | 1,249, 1,277, 1,201 |
| 100,000 | not run, **3,195**, **2,816** | 1,582, 1,679, 1,398 |

Nothing was refused or wrong. 39e3271 passed the top rung, so it was then given 110,000 on three new networks, on another machine of the same kind. It failed each time, certifying 72,000, 84,000 and 88,000 a second and refusing the rest as overloaded. So its highest rate is **100,000**, in all three runs.

The gain is one rung, because signatures bind here: at 100,000 the certifiers take 16 to 17 cores in both commits, the replicas 6, and gateways and `bench` 6. The gateways' cores at 50,000 fell from 4.5 to 2.4.

Rungs of 12 s are short: a backlog that grows slowly could pass one and fail a longer run. There was no memory cap. The two commits have not been compared this way on a processor with IFMA, where both are much faster.
