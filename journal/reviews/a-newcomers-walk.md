# A newcomer follows a spend and a recovery

A model that had not seen the code followed one spend, and one recovery of a lost shard, from `docs/design/architecture.md`. It read each named package's comment and its list of functions, and searched
for the links between them. It read the replica's wiring and the loader whole, and most of the `recover` command. It did not read the Go client. It had also seen an earlier review's complaints about names, so those
are not its own findings.

**Verdict.** The package comments were enough inside each package. It was stopped where the path leaves one package, or one process, for the next.

## Where it stopped

| Place | What happened | Fix |
|---|---|---|
| Every hop between nodes | No call leads across, and the page named no message to search for | It names `Submit`, `SlicePart`, `Attestation`, `Offer`, `Certified` and `Answers`, and `shard/replica.go`, which routes them |
| "Each folder is in `internal/`" | `client` is not, and `internal/client` exists too. `request.go` matched four files, and `slots.go` two | Whole paths |
| `gateway/dispatch` | A spend's first send is decided in `retry.go`, and the package comment left out `send.go` | The comment lists the calls in order |
| From `admit` to the log | The entry goes through the ledger, which the page first named at step 7. `consensus/fence`, which makes the mark, was not in the steps | Both are in step 3 |
| From an attestation to a round | Nothing said that it returns to the leader, who makes an offer, or where the votes are cast | Steps 5 and 6 |
| "`shard/ledger` verifies the certificate" | **False.** `consensus/rounds` has that done. The ledger compares roots | Step 7 |
| "`shard/prove` sends the proofs" | Nothing in `prove` starts that. `Admitter.Applied` does | Step 8 |
| The table of a recovery | It listed folders, not steps. The first step was in the fourth row | Five steps, as in `Recover` |
| Two packages called `recovery`, beside `restore`, `rescue` and `restart` | The names did not say which ran in a replica and which in the command. `restart` restarts no process | See below |

## What moved

| Was | Is |
|---|---|
| `shard/recovery`, and the leaves of `shard/restore` | `shard/load`. `sources.go` lists the archive, and then the peers |
| `shard/fetch` | `shard/load/fetch`. It is still a package, since a split uses it too |
| The rounds of `shard/restore` | `shard/backfill`. It runs all the time, and loads no tree |
| `ops/operator/recovery`, `ops/rescue`, `ops/restart` | `ops/recovery`, with `lostdata` and `newlog` under it |
| Six more parts held the whole `Ledger`, with 69 exported methods | An interface each: 5 methods for `cosign` and `fetch`, 10 for `archiver`, 18 for `admit` and `split`, and 20 for `propose` |
| The store of absence proofs in `dispatch` | `gateway/absence` |
| Vetting and confirmations, as methods of `shardlog.Log` | Two types that cannot reach the rest of the log |
| Opening an archive at a place, in four packages | `archive.Opener` |

The page went from 2,673 words to under 1,900. It lost the finer rules of admission, the lead and catching up, and nine rows of its glossary. `shard/flow` and `shard/lead` have those rules.

## What did not

- **`recover` is one folder, and three packages.** `ops/operator` uses `lostdata` and `newlog`, and the command uses `ops/operator`. One package would be a circle of imports.
- **`shardlog.Log` still has 153 methods, and `Dispatcher` 92.** Election, replication and repair all change the Raft node and the log's files, and call each other. Three types that each point
  to the `Log` would hide nothing. A real split changes the order of calls in consensus code, and was not tried. The package comments now list the jobs by file.
- **No code for old programs was deleted.** A search for mentions of earlier releases found only code that opens their data, such as `history/migrate.go` and `resume --release-lock`.

## Repeated code

A search for runs of six like lines, with tests, imports, metrics and generated code left out, gave 94 pairs in 1,371 files. Four are the same to the letter: one command's opening lines in another, and a
`must` helper in three separate programs. About ten pairs were read, and none shared logic worth a function. The one real repeat, opening an archive, was too short for the search, and was found by reading.

## No change in behaviour

The simulation gave one digest before and after: seeds 1 to 30 for the moves, and for the rest seeds 1 to 100 and 20 each of the themes of restarts, power cuts and false entries.
Speed was not measured, though six parts now call the ledger through an interface.

One test switched the log's vetter by writing to `Log.config`. Once the vetter had moved, that would have compiled and done nothing. It now writes the new field.
