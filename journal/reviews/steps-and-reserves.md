# Second reading: reserves, proofs from witnesses, and the gateway's short cuts

The changes are [five seats check](../five-seats-check.md), [one copy for each far site](../bytes-between-sites.md), [a dead shard's proofs from its witnesses](../evidence-from-witnesses.md) and [the gateway's](../a-gateway-near-its-sockets.md).

## What broke

**A busy shard's witness was at only three seats.** The design before it also waited for three syncs, but every seat that checked a step then wrote it too. So two liars and one seat that was down now left accepted spends with no proof, where they had one before. Theme 113 now silences two honest seats beside the two withholders, on half of its seeds. A first form of that failed on 3 seeds of 8.

| Remedy | `slow-seat-disks-with-no-archive`: three seats sync in 500 ms, at 40,000 spends a second |
|---|---|
| All five sync before they attest, and nobody is excused | 64% not certified |
| All five write, and only a disk that is known to be slow is not waited for | 64 to 71% |
| The same, and a deposit that was sent again also times the disks | 0 to 25%, with a move of the lead on 2 seeds of 4 |
| **All five write, a busy shard never waits for its slowest two, and such deposits count** | None, on five choices of the three seats with two seeds each. The lead moved in one |

I expected the first row to do, as an archive already has all five sync. But the scenario with an archive has half the load. The second row showed another fault: a disk so slow that its deposit was repeated was never measured, so it never looked slow. And when three of the five are slow, the third attestation is slow too, so no reserve is called.

So five seats store a witness, and three have synced it when they attest, as before these changes. To wait for the other two before *accepted* would let two liars stop every acceptance, unless reserves were called for that too. The price is five writers in place of three: 315 MB/s against 190 at the peak on one machine, by calculation.

**A torn witness hid its second copy.** A start does not read witnesses, so it indexed a part that a power cut had torn. The seat then checked that step again, synced it and attested, but a replay took only the first copy. It now takes the first that is sound: `TestADamagedCopyOfAWitnessHidesNoOther`.

**The gateway's benchmarks** ended with *unknown* since their mock shard answered no polls. After 3 s the gateway rightly took it for unreachable.

**The promise checker** called a retry *unanswered* if it was sent four rounds after its spend's deadline, even if it heard of the expiry at once. Its two other rules about deadlines already pass over a retry that comes after one, and now this does too. In the power cut that showed it, a retry came 0.4 s after the deadline and waited 4.5 s. That wait was not traced.

## What held

| Tried | How |
|---|---|
| Released clients | d23a4452's `Submit`, 60 by datagram and 60 by HTTPS, beside its `bench` at 3,000 a second. All were accepted, in 45 ms at the median and 115 at most, and then certified |
| A busy shard that dies, or is lost and recovered | *shard-down-past-deadline* and *lose-shard* on real processes, with 2,250 spends a second for each shard |
| A forwarder that alters or replays | Read. Nothing counts without the leader's own hash of it, so a seat refuses only bytes that the leader sent |
| A replica that poisons the table of siblings | Read. A table serves one connection, so it spoils only that replica's own proofs |
| Points of small order in a shared inversion | A zero denominator is replaced first, and the test mixes them with sound points over several groups |
| A false leaf in a proof that the gateway no longer verifies | It skips only the confirmation, and a client takes no *unspent* without one |
| Cookies | Every message has one length, so no extension of one is valid |
| `recover` with five keepers | It asks every seat for each slice, and checks against the roots whatever fewer than three give |

## Left open

- A spend whose shard is up, but gets no step attested, is never accepted. Its client may then hear *unknown* where it heard *expired*, as it has given up a try that was never answered. `TestASpendExpiresWhileItsShardIsDown` showed that, and now withholds offers in place of spoiling witnesses.
- Packed answers can grow sixteenfold, and a link's backlog is charged for their packed size. Only a replica that lies could make use of that.
- Slices that are built again can still fill the stash. Each build gets twice as many ballots as the last, so that takes minutes of failing certification at the peak. It was not run.
- With `--light`, the fault harness records no proofs. So it calls an expiry *unsettled* that came with one, if a second try left it *unknown*. Such a run of eight scenarios, on starved cores, had 2,419 unsettled spends. At most 464 were of that kind, and the rest had timed out. Those were not traced. With proofs and free cores, six of the eight scenarios passed at such loads; *full-disk-certifiers* and *lie-slice-unsigned* had passed only at 300 a second.
- A spend that is sent as its shard dies can be accepted when the shard returns, in the last second of its client's 15, and then ends *unknown* ten rounds before its deadline. That run had about 3,000 of these, which is probably what [the earlier runs](../evidence-from-witnesses.md) saw.
