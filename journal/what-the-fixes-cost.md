# What the fixes to correctness cost

[Performance](earlier-figures.md#against-the-fourth-release) has the comparison with the fourth release at 60,000 spends a second. No run here or there had a wrong answer.

## Past the machine's limit

The same steps ran first at 110,000 a second for 45 s, with 53a62d2. That was a wrong guess: the machine had no AVX-512 IFMA, and neither build carried the load.
`bench` itself fell up to 14 s behind, so the waits say little.

| Three runs of each | 87f357c | 53a62d2 |
|---|---|---|
| `bursts`: refused, of 5.16 million | 26%, 14%, 7% | 11%, 12%, 9% |
| `bursts`: unknown | 8,505, 6,058, 3,362 | 385, 689, 313 |
| `bursts`: p50, s | 5.9, 2.9, 2.2 | 8.2, 5.5, 5.4 |
| `slow-committee`: refused, of 4.5 million | 4.3%, 1.8%, none | 6.6%, 0.6%, none |
| `slow-committee`: unknown | 934, 383, 0 | 10,532, 5, 0 |
| Processor time of the whole run, s | 2,927, 2,838, 2,762 | 3,470, 3,185, 3,029 |

## Keeping spends, by itself

With an archive, each seat [syncs a spend before it attests](../docs/design/archive.md#until-a-round-is-archived). These runs alternate the fourth release, which did not, with 73e9c73, on an otherwise idle machine of 32 AMD EPYC cores. None refused a spend.

    keelstone up --dir net --leaves 5000000 --gateways 3 --archive /path/to/archive
    keelstone bench --network net/network.json --rate 100000 --duration 20s --seed 1

| Build | p99 of three runs | p50 |
|---|---|---|
| 87f357c | 1,674, 1,103, 1,093 ms | 968, 742, 732 ms |
| 73e9c73 | 1,180, 1,101, 1,093 ms | 781, 735, 730 ms |

The host was busy during the first pair. No cost shows at this steady load.
