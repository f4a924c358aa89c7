# The closed losses, tried on real processes

A tester who wrote none of the fixes for old data, witnesses, refusals, confirmations, imports, the log's last batch, keys and the examples tried their neighbouring cases. Within the fault model, one loss of accepted spends showed, which a review had just fixed, and no wrong answer. One guard was missing in TypeScript, and is fixed. One double spend beyond the model is left.

Everything ran on four cores of a machine whose load average was 60 to 750, at a few hundred spends a second or less. So this says nothing of speed or of peak load. The code changed meanwhile: only the third run of the fault harness, the second of the recorder, and the last 18 copies came after the fix for [restored seats](#two-waves-of-restored-seats).

## Recorded load

| Checker | Seed | Faults | Spends | Checked | Result |
|---|---|---|---|---|---|
| The fault harness, CI's stage | 1 | 32 | 134,918 | 37,744 lookups | Clean |
| The same, with wallets and an archive, on disks, liars and changes | 731905 | 45 | 105,836 | 29,673 lookups | Clean |
| The same | 58213377 | 40 | 66,156 | 18,545 lookups | Ten spends broke `unsettled`, a known issue |
| A recorder with a verifier of its own: raw calls and both SDKs on every carrier, with faults that break quorums | 88101 | 48 | 16,084 | 21,979 proofs | 25 TypeScript requests outlasted their timeout |
| The same, with every quorum kept | 40417 | 33 | 10,351 | 19,805 proofs | Clean |

The 25 were late, not wrong, and probably starved. All were in one Node process, which recorded nothing for up to 3.7 s at a time, and no Go client beside it was late. The second run gave that process under half the load, and had none.

The promise checker used to judge an *unspent* only if its own state was bound meanwhile, which few are. It now requires of every *unspent* and *expired* that no client held a later round when the request began. The second and third runs had that rule. A history has no nonces or confirmations, so the checker does not verify those itself.

## What was tried

| Promise | Runs | Result |
|---|---|---|
| Doubtful data goes on only beside four intact seats | 48 networks. Each node was drawn as copied, wiped, restored, idle, on a snapshot, intact or late, with at most two seats on snapshots. Copies were by `cp`, `tar` and `rsync`, in place or not, running or stopped, on ext4 with and without birth times and on tmpfs. The archive was a folder, MinIO or none, and some went back too | No rival was taken, and no lookup was wrong. No network with under four intact seats made a round |
| A client with a later round takes no answer, and stops the network | 34 networks put back whole, short of the held round or past it. Go on four carriers, TypeScript on three, and the command line, running or restarted, with a replacement before the snapshot, in the dropped rounds, or none | No client took an answer, though a rival spend that brought the news was often certified, as the limits say. All stopped, and stayed so after a restart, but for the two below, which stop with the fix |
| A gateway that is behind stops nothing; *unspent* is current, and says `pending` | 989 lookups at one gateway, right after another had accepted or certified the spend, through 56 faults: a replacement, slow certifier disks, two of three replicas killed, a deaf gateway and two liars among them. `pending` was checked in four of the six runs | None stale, none without `pending`, and no false fork |
| *Refused* holds after a restart | 1,802 sends from processes that shared a record, and were killed at random. Only seven states ended refused, so seven pairs of wallets were also arranged, each with a first send held in a frozen gateway | The seven states stayed unspent. Each second wallet heard *unknown*, in either language, and *refused* of a new state |
| Damage to the last batch is no torn write | 17 networks, killed with 73 accepted spends in all. The note was put back, zeroed or removed, and the segment or its copy zeroed, flipped or cut | 16 certified every spend. In the other, a lone replica's segment was cut short and its note removed, after several batches: `check` named the damage, and the shard stopped |
| A change that fails says what to run | 40 changes, with a timeout or a signal, most beside frozen nodes | Each command that was named finished the change, and all spends stayed bound. Four died of a signal in their first 0.4 s, and said nothing. A cancelled replacement kept its key, and a finished one erased it |
| An import that is cut short or shifted is refused | 24 lists and flags, and 60 other spellings of two lists | No spelling was misread. A shift that starts after the expected spend's row passes |
| The examples lose no money | Go and TypeScript wallets, killed 58 times among 219 spends | All 100 units were there, and unspent |
| A reader cannot take a ticket | A Go reader and a TypeScript phone, with 12 tickets of both key types. Each first scan was cut short | Undecided, admitted, used. The phone signed none of 36 other requests |
| `check` names a lost kept file | One deleted, one cut | Both named |

Not tried: the explorer, the metrics of an overload, a stolen operator's key, the merge of a peer's leaves, NFS and FUSE. The recorder's faults are signals, packet filters and slow syncs, and the harness's power cuts are simulated in the process.

## Found

### A TypeScript client did not stop a network that went back past a handover

It verified a checkpoint before it looked at the epoch. Once the restored network had passed the handover's round, that failed, so the client never showed it the handover. It took no answer, but others spent its state again. The unit test had stopped one round short of the handover. It now reads the epoch first, as Go does, and `witness.test.ts` has the case on each carrier.

### Two waves of restored seats

Two seats miss a shard's marks, and the shard goes down with accepted spends. Three other seats return on old data, hear the mark from only two peers, and see a round. The last two then go away, the three restart, and two replicas return on old copies. Rivals took all five accepted spends, in both runs. The commit "Keep a restored seat in doubt until the log has given it a lock" had just closed this from reading. After it, one of those seeds and five more refused every rival. Five of the six then waited for their operators, as too few seats were intact.

### A copy that leaves the stamp in place

Upgrade a network of the second release, spend, and copy the old folders over the certifiers' with `cp -a`. They have no stamp, so the new one stays, and fits. With the other nodes replaced whole and no archive, the state was certified in rounds 70 and 51, to different payloads. In four runs that wrote over every folder, some later file survived, and the rival got *conflict*.

It is left, since no copy of the later rounds survives, which is beyond the fault model. A stamp that named a round of the ballot would catch it. That round must be one that is already synced, or a power cut would turn all seven seats into copies.

### Lesser

- After operators go on from a backup and replace a certifier, a Go client's first lookup still wants the dropped chain's round, and fails. TypeScript lowers that floor.
- A client that knows a dropped handover is not freed by a replacement, as it holds the other committee for that epoch.
- For about a second after a crash, `status` can still call a whole archive lagging, by nearly every round, while the replicas read it back. It did so in three of eight crashes, each the first of a network about 30 rounds old.

## Wrong guesses

- A first run of the wallets killed them so early that they made four spends in all. It passed, and showed nothing.
- A lookup that is refused by a stopped network is no answer from it. Two runs were first counted as failures for that.
