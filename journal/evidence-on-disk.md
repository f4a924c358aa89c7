# Evidence on disk before *accepted*

[A later design](evidence-from-witnesses.md) has replaced this one, and closed what remained.

**Problem.** The seats [prove a dead shard's spends](bugs/dead-shard-leaves-accepted-spend-unsettled.md) from witnesses, absence proofs and receipts. They held those in memory, and wrote them only when a gateway said that the shard had stopped, about 3 s later. A restart in between left accepted spends *unknown*. Nobody checked that the evidence had even arrived.

Two of the simulation's seeds gave an outcome late.

- **4300896** was this fault in the other order. Every node lost power just after a slice was attested. The round was certified afterwards, and the shard's only disk then filled. No seat had the witness.
- **4308435** was three of the gateway's timers adding up, to 11.2 s for a spend that is allowed 11. Every wait of an unaccepted spend now ends when its time does: `TestAnUnacceptedSpendEndsOnTimeWhateverItWasWaitingFor`.

## Why bytes must be written

A proof is mostly the hashes beside a state's path. They stand for old leaves, which only the shard and the archive have. Let the shard die, and every other node lose power, an instant after a spend is accepted or certified. Whatever proves it must then be on a disk outside the shard, and on three of them if two seats may lie.

The seats already sync each spend for the archive, but a new leaf says nothing of its siblings. The archive does, but one subtree of two billion leaves is 560 MB to read and hash, and a lone shard has 256. That is `recover`, and not ten rounds.

## The design

| Evidence | Synced at | Before |
|---|---|---|
| An absence proof | Three seats, which the leader chooses | The spend is accepted |
| A receipt | Any five seats, so that three honest ones can vouch for it | The spend is accepted |
| A witness | Any three seats | Its step is offered |

A seat appends all of it, for all shards, to one file, with one write under way at a time. Absence proofs leave while the log syncs, and wait for the receipts' sync. Receipts must follow the mark, since three of them count as an acceptance. So *accepted* comes a round trip and a sync later. A proof waits only for the third quickest disk, beside the fifth attestation.

One honest holder for each round is not one for all rounds. So a gateway now also asks for a proof in each earlier round that changed its subtree, and goes on from the furthest. Each leg is checked against a certified root, so liars gain nothing.

**Cost.** A seat writes about 0.8 KB a spend at 200M leaves, by calculation: 120 MB/s at the peak. It makes one more sync for each entry and each step, which those that overlap share. There are seven more small messages for an entry, and seven for a step. A retry of a logged spend costs the seats nothing, where it cost each a receipt. On real processes, at 4,000 spends a second on 2M leaves, the seven seats wrote 4.5 KB a spend between them, in each of six runs. The effect on real waits was not measured.

Seven seats on one machine would write 850 MB/s at the peak, and the test machine's disk takes 580. So a seat writes ahead only up to its share of 256 MiB/s a machine, and past that falls back to the old rule. With a machine for each seat, that is twice the peak. The design with no such limit is this one with `diskShare` infinite, and `wire.Stopped` and `makeUp` deleted. It was not run at the peak.

## What failed

| Tried | What happened |
|---|---|
| Attest only once the witness is synced | It needs five disks where three will do. I also blamed it for the next row, wrongly: the misses stayed when it was gone |
| Nothing between the mark and *accepted* | A gateway sends 16,384 spends ahead of their answers. With three seats that sync in 500 ms, `slow-seat-disks-with-no-archive` refused up to 29%, on 5 seeds of 8. A leader now tells the gateway *marked* if a deposit takes over 100 ms, and none of 8 misses |
| Send receipts again on a timer | A flooded link carried them three times over. A test's shard certified 11,663 spends, and needs 11,900. They now go again only to a seat that has answered later ones |
| Send absence proofs for each duplicate of an inherited entry | They took 5% of a new leader's narrow link. Seats now say if they have the entry's. That test's median over eight draws is still 12,400, against 13,200 before: its new leader more often loses the lead again, which is not traced |
| Name files by the seat's own round | A seat that was behind would delete what it had answered for as it caught up. They go by their contents |
| Ask for earlier rounds only at the second try | A retry that came just before its deadline had no time for that: seed 96000000020 |

## Under simulated load

Seeds of ten on which a scenario missed a target, for the three that the first version made miss on seed 1:

| | Before | First version | Now |
|---|---|---|---|
| `bursts` | 1 | 1 | 1 |
| `nearly-full-stands-still` | 0, and 3 of 8 a few commits earlier | 5 | 2 |
| `shard-surge-4x` | 2 | 3 | 2 |

Three things took messages from a leader with no time to spare. It sends no extra probes while it is busy and behind. One answer covers a seat's receipts and absence proofs. A retry needs no deposit. The median p99 of refusals in `shard-surge-4x` is still 0.155 s, against 0.107 before and a limit of 0.2. That is not traced.

The model changed too. Its layouts with shared cores now put the nodes at one address, so that seats past their share of the disk do not write ahead, as on a real single machine. Without that, seed 1 of `bursts` had a p99 of 1.34 s against 1.3, of which waiting for three seats' disks was 0.07.

## On paper only

| Design | Why not |
|---|---|
| A new leader sends its witnesses again; gateways give evidence back | They cost no disk, but help only while the shard or the gateway lives |
| Write with no sync | It outlasts a kill, and not a power cut |
| Hold the rounds for a shard whose evidence is lost | The client still hears nothing, and every other shard stops too |
| Say *accepted* once the step is saved, and derive absence from the witness | It needs no absence proofs, so it is the way to fewer bytes: 3.8 KB a spend on seven seats in place of 5.8, and 1.6 KB if only three write. But a step may stand on uncertified rounds, so a proof must also be carried *backwards*. Acceptance would wait up to a round, and stop in a stall. It can replace `propose.Deposit`, and keep the rest |
| Only three chosen seats write each witness | Each last step then waits for the slowest of three, and not the third of seven |
| An erasure code, so that each seat writes a third | Seats would have to exchange shares, and all three honest holders must be up |
| Send receipts before the mark | It saves the round trip. But after a power cut nothing shows that the entry was ever marked |

## Tests

Theme 95 cuts the power of every seat, and mostly the gateway, as a shard dies. Theme 96 has each honest seat miss one of its last rounds. Two seats withhold their evidence in both. `TestSpendsAreProvedThoughTheSeatsRestartJustAsTheirShardStops` was expected to fail. `TestASeatAnswersForNoEvidenceThatAPowerCutWouldTake` cuts the power at the instant of each answer.

## What remains

| The outcome can still be *unknown* if | Why |
|---|---|
| The seats restart within 3 s of the shard's death, and they share a machine at high load, or five have full or failing disks | They answer without writing, and count the bytes. To stop instead would pause the network for the sake of a triple fault |
| The gateway restarts, and every honest seat has missed one of the shard's last rounds | A new gateway lacks the roots of the rounds in between. It could fetch them from another shard |
