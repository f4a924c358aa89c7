# What the fixes since the sixth release cost in speed

Nothing that this measurement can show. It is far below the peak, and uses streams, so it says little of single calls or their new HTTP/2 server.

`keelstone up` with its defaults and `bench --rate 30000 --duration 20s` shared 32 cores. The two commits ran in turn, three times each. Processor time is the whole machine's, with the start and `bench`, over 600,000 spends. No run had a spend refused, expired, unknown or wrong.

| Commit | Processor time a spend, µs | p99, ms |
|---|---|---|
| c3b7a17e | 379\*, 337\*, 308 | 1,116\*, 1,075\*, 1,052 |
| aae22def | 348\*, 294, 292 | 1,132\*, 1,050, 1,055 |

\* The machine waited 54 to 132 s in all for its host's cores, against under 3 s in the other runs.
