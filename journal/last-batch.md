# Damage to the log's last batch

**Problem.** The log noted each sync in `synced`, and did not sync the note. After a power cut, a bad sector in the last batch [looked like a torn write](bugs/zeroed-last-header-cuts-the-log.md). The replica dropped acknowledged entries from there on, `check` found nothing, and a shard with no other copy stopped. With one write and one sync, [the two disks can be equal byte for byte](failed-reads.md#a-cost-that-was-not-paid). So something else must be durable before the acknowledgement.

## Two designs that were built

**Sync the note.** After each batch, write the note to one of two alternating blocks, and sync it beside the next batch. Only then acknowledge. This was the plan, and a rough version is the commit "Try syncing the log's note before each acknowledgement". Throughput is kept, but every acknowledgement waits for two syncs in a row.

**Sync a copy at the same time (chosen).** The note must come second because it says that the first sync has ended. A copy says no such thing, and need not wait. Each batch goes to its segment and to one of two slots in `copies`, and is acknowledged when both are synced. A start completes any batch after the note from a whole copy. It need not know whether the batch was torn or damaged: to finish a torn write is harmless. Both designs fail only if two files are damaged. This one also mends the entry, where the note could only name it.

| | Before | Synced note | Copy |
|---|---|---|---|
| Syncs for a batch | 1 | 2 | 2 |
| Of those, in a row | 1 | 2 | 1 |
| Bytes for a batch of n, to be synced | n | n + 4 KiB | 2n + 4 KiB |
| `slow-disks`, syncs of 500 ms: certified, at least 99% | 100% | 88.3 to 90.9% | 100% |
| `surge-on-slow-disks`: not certified 5 s later, none allowed | 0 | 3.7 to 12.5% | 0 |
| `very-slow-disks`, 1.5 s: lost, at most 1% | 0 to 0.85% | 1.2 to 12.8% | 0 to 0.84% |
| `BenchmarkBatch`, 1 KiB, µs | 836, 659, 496 | 877, 742, 991 | 990, 632, 533 |
| 128 KiB | 1,235, 882, 770 | 1,562, 1,696, 1,913 | 733, 745, 890 |
| 1 MiB | 1,228, 1,314, 1,218 | 2,016, 2,297, 1,983 | 2,205, 1,831, 2,105 |

The scenarios are seeds 1 to 5 of `test/sim/load`. The note missed a target in all 15 runs. The copy gained no miss in those, nor in `sick-disk`, `hung-disks`, `quiet-shard-hangs` and `short-rounds`. The benchmark alternated the three on a crowded virtual machine with ext4, so it shows little more than the order.

Two other scenarios then missed on seeds that they had met, as one more job for each batch changes every random draw. Both already missed on other seeds. `committee-stands-still-near-peak` missed on 9 of 30 seeds before, and on 4 after, seed 1 among them. The failing spell of `slow-committee-in-400-mib` missed on 4 of 16 before, and on 6 after, seed 2 among them. No seed or target was changed.

**What the copy costs.** The log writes twice its bytes: about 160 B more for each spend, beside the leaves' 750. A disk that is short of bandwidth, not slow to sync, pays for that, as the last row shows. The simulation lets syncs overlap for nothing, and has no limit on a disk's bandwidth. A disk that does one flush at a time would make the two designs about equal. The file takes 8 MiB.

## On paper only

| Design | Why not |
|---|---|
| Stamp each sector, as a cell does, so that an old sector differs from a damaged one | One sync and no copy. But new segments must be filled first, the record format changes, and a lost write or a file that is cut short still looks torn |
| Parity over the batch | It mends one block. A zeroed stretch is still in doubt |
| Let the next batch carry the note | One sync for each batch under load, but still two in a row |
| Sync the note while the certifiers sync the mark | It needs a second acknowledgement, and gains nothing when it is the replicas' disks that are slow |
| Call nothing torn, and let the marks decide | Every power cut then looks like damage to `check`, and a replica would acknowledge entries that it never stored |
| The note on fast disks, and the copy on slow ones | It saves the bytes where they are cheapest, for two mechanisms |

## Details that mattered

- **Two slots.** With one, a torn batch destroys the copy of the batch before, and may leave nothing to show that it was begun.
- **A start syncs the note.** It may keep a batch that is whole in its segment and torn in its copy, or that an earlier release wrote, and then acknowledges it.
- **The state goes first.** A copy that was ahead of a new base would bring back records that link to nothing, which `check` reports.
- **Two jobs, timed as one.** A replica's health ignores one slow sync. Timed apart, one stall would count twice.
- **What the note covers is still mended from a peer,** and named by `check`, though the last two batches have copies. That keeps one rule for known damage. A lone replica could gain from using them. That is open, and there was no time to try it: `TestOpenADamagedLastBatchIsMendedFromItsCopyAfterAPlainStop`.
- On a full disk, a write that failed was at first reported only after its twin had been tried, by when there might be room. `TestAFullDiskAtEveryWrite` showed it.

**Tests.** `TestDamageToTheLastBatchAfterAPowerCutIsNotTakenForATear` cuts the power, and then zeroes, flips or truncates each record. Theme 46 of the simulation does so under load, and requires every acknowledged entry: 60 seeds made 345 such faults, and passed. Four planted bugs are caught, two of them by its second seed.
