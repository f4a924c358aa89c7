# The journal

The journal records how each design decision was made: the problem, the options with their figures, and what failed. This page is its index. An entry describes the code of its day, often in [older words](../docs/reference/glossary.md#older-words), and [the manual](../docs/README.md) describes today's.

In each row, "what lost" names the main alternatives. Some were built and measured, and some were rejected on paper; the entries say which. Where a row has several entries, the later ones amend the first. Models wrote them all.

If you read only five, read these:

1. [certified-rosters](certified-rosters.md): a protocol designed by breaking drafts in an exhaustive model.
2. [where-the-time-goes](where-the-time-goes.md): a run at full size, beside the hardware's limit.
3. [capacity](capacity.md): admission, after rates and windows had each failed alone.
4. [what-a-client-can-say](what-a-client-can-say.md): why *refused* and *expired* are harder to prove than *spent*.
5. [holes-that-stay](holes-that-stay.md): what no design could close.

[`bugs`](bugs) has one entry for each bug, named after its symptom, with its cause, fix and test. [`test/known/list.csv`](../test/known/list.csv) points to those that are still open. [`reviews`](reviews) has second readings and trials, by models that had not written the code.

## The tree and its proofs

| Decision | What won | What lost | Entries |
|---|---|---|---|
| The tree's shape | Paths end in buckets of tags, so an insert seldom reads the disk | A classic sparse Merkle tree | [classic-tree](classic-tree.md), [tree](tree.md), [tree-hashing](tree-hashing.md), [tree-witnesses](tree-witnesses.md) |
| Memory for a huge subtree | One arena, compacted in zones of 2 MiB | Free lists; an arena for each part | [large-subtrees](large-subtrees.md) |
| Public formats | One encoding for each, and two verifiers that must give the same verdicts | A PKI library for the second verifier | [formats](formats.md), [typescript-sdk](typescript-sdk.md), [same-verdicts](same-verdicts.md) |
| Several proofs at once | A bundle at one round, with shared siblings | Each SDK repeating lookups until their rounds agree | [bundles](bundles.md) |
| Checking signatures | Vectorised batches, with a known forger's spends checked apart | Wider windows; complete addition formulas for P-256 | [signatures](signatures.md), [p256](p256.md), [cheaper-checks](cheaper-checks.md), [forgers-apart](forgers-apart.md) |
| Showing that a spend has failed for good | The owner may sign a last round | Leaving every signature valid for ever | [last-round](last-round.md) |
| Retired certifiers' keys | A proof needs five signers who are still in the committee, and gets late votes so that it lasts | Three such signers; a list of abandoned rounds; a lease from five certifiers | [retired-keys](retired-keys.md), [five-sitting-signers](five-sitting-signers.md), [whom-nodes-believe](whom-nodes-believe.md), [erasing-retired-keys](erasing-retired-keys.md) |
| Importing a spent list | Refuse at the first doubtful line | Guessing at quotes, widths and columns | [genesis](genesis.md), [strict-import](strict-import.md) |

## The log and certification

| Decision | What won | What lost | Entries |
|---|---|---|---|
| Replicas that return on old disks | Raft, with the certifiers storing each term and commit point | Requiring the highest mark of all, which one unfinished mark would turn into an outage | [log](log.md), [replica](replica.md) |
| Old keys and huge terms | One certifier is believed only about current keys, and no term passes the clock | A fixed highest term; never believing an old key | [former-keys-and-terms](former-keys-and-terms.md), [forgetting-former-keys](forgetting-former-keys.md) |
| A leader that lies | Marks name a running hash of the log, and certifiers sign their acknowledgements | A sum of hashes; a second phase on every spend; both followers acknowledging | [marks-bind-the-entries](marks-bind-the-entries.md), [a-leaders-own-term](a-leaders-own-term.md), [marks-and-signers](reviews/marks-and-signers.md) |
| Retired keys in a shard's election | Only current keys vouch for a mark, and a leader steps down if that strands anyone | An election in every shard at each replacement; three or four current keys in a proof | [retired-keys-and-marks](retired-keys-and-marks.md), [retired-keys-and-the-losses](reviews/retired-keys-and-the-losses.md) |
| Followers' checks of signatures | Only small entries, and others on doubt | Checking all; checking a sample | [checking-on-doubt](checking-on-doubt.md) |
| Certifying a round | Ballots with prepare, lock and commit votes | One signature a round, which cannot survive a failed attempt | [certification](certification.md), [locks-and-clocks](locks-and-clocks.md), [failed-attempts](failed-attempts.md) |
| Who chooses a cut | The shard signs its whole share of the round | Voters comparing it with their marks; putting it in the attestation | [signed-cuts](signed-cuts.md) |
| The work at a round's close | Build and attest the slice in steps while the round is open | An early witness, and the final one as a difference | [steps](steps.md), [attestations](attestations.md), [skipped-rounds](skipped-rounds.md), [late-closes](late-closes.md), [lost-last-steps](lost-last-steps.md), [a-shorter-tail](a-shorter-tail.md) |
| Who checks a slice | Five certifiers, with two in reserve, and one copy for each distant site | All seven; five with no reserve, which nearly doubled the p99 when two froze; three attestations | [five-seats-check](five-seats-check.md), [bytes-between-sites](bytes-between-sites.md) |
| Who sequences | Any replica of the first shards, under the certifiers' lease | Shard 0's leader; certifiers taking turns | [a-sequencer-on-a-lease](a-sequencer-on-a-lease.md), [the-records-quorums](the-records-quorums.md) |
| Batching a busy shard's log | Nine timed batches a round | Larger entries, which lengthened the p99 | [timed-batches](timed-batches.md) |
| Short rounds | Limits count seconds, but the deadline stays ten rounds | A deadline of ten seconds | [short-rounds](short-rounds.md) |
| A certifier on many machines | Checkers carry a signed licence, and keys are revoked one by one | Lists of checkers that must spread first | [checkers](checkers.md), [revoking-keys](revoking-keys.md) |
| Links between nodes | One connection for each peer and lane, quiet when idle | Timed reads; timer slack; dialling addresses in turn | [transport](transport.md), [peer-limits](peer-limits.md), [a-quiet-network](a-quiet-network.md), [dead-addresses-and-throttled-buckets](dead-addresses-and-throttled-buckets.md) |

## Storage and the archive

| Decision | What won | What lost | Entries |
|---|---|---|---|
| Storing leaves | Sorted runs, merged in pieces at a level rate, and read with `io_submit` | Merges in one go; a thread for each read | [leaf-store](leaf-store.md), [large-shards](large-shards.md), [old-states](old-states.md) |
| A quick start | A log of changed buckets, with a sweep | An image of the tree every 10 s, or every minute | [quick-restart](quick-restart.md) |
| Copying a shard | The learner pulls, and flushes once a second | A source that streams, from which no peer could take over | [batched-copies](batched-copies.md), [large-copies](large-copies.md) |
| Keeping every round | Records without subtree roots, and cuts as differences | A background compactor; old cuts only in the archive | [history](history.md), [old-cuts](old-cuts.md), [roots-of-a-split](roots-of-a-split.md) |
| Proofs while a shard is down | Certifiers sync the witnesses before a spend is accepted | An absence proof for each spend; evidence only in memory | [evidence-from-witnesses](evidence-from-witnesses.md), [evidence-on-disk](evidence-on-disk.md), [entries-before-their-marks](entries-before-their-marks.md) |
| Telling damage from a torn write | The log writes its last batches twice | Stamped sectors; parity; a second sync | [log-files](log-files.md), [last-batch](last-batch.md) |
| Unreadable sectors | Retry block by block, and delete nothing | Reading a bad block as zeros; rewriting it at once | [damaged-disks](damaged-disks.md), [failed-reads](failed-reads.md), [kept-sizes](kept-sizes.md) |
| Writing the archive | From the log, which is kept until it has been read back | Giving up signed spends when the archive is down | [archive](archive.md), [archive-read-back](archive-read-back.md) |
| Bounding the archive | Old objects are copied, byte for byte, into packs | Merging runs under one name; leases for readers | [pruning](pruning.md), [archive-requests](archive-requests.md), [one-kind-of-pack](one-kind-of-pack.md), [idle-listings](idle-listings.md) |
| A shard that loses every disk | A new log, never an earlier round. The command completes the archive, and replicas load only that | The command building each data folder; holding proofs until a round is archived | [restart](restart.md), [recover](recover.md), [reading-a-damaged-archive](reading-a-damaged-archive.md), [recovery-through-a-power-cut](recovery-through-a-power-cut.md), [a-recovery-keeps-the-record](a-recovery-keeps-the-record.md) |
| Backing up a running replica | Another process reads it, and the replica keeps no state for that | Pinning blocks for a copy of the files | [backup](backup.md) |

## Old and lost disks

| Decision | What won | What lost | Entries |
|---|---|---|---|
| Starting after a full stop | Wait for every node and the archive | Asking only the archive; announcing rounds with no wait | [going-back](going-back.md), [going-back-unseen](going-back-unseen.md) |
| Starting with a machine dead | A quorum start that each certifier approves, off by default | A field in the roster; four intact certifiers | [starting-on-a-quorum](starting-on-a-quorum.md) |
| A certifier that has lost its disk | It rejoins in a new generation, after five briefings | Voting after four peers, or after five, each of which forks in the model; crash vectors | [certified-rosters](certified-rosters.md), [generations](generations.md) |
| A certifier on an unnoticed snapshot | Every start merges the locks of four intact certifiers | Narrowing each exception separately | [four-intact-seats](four-intact-seats.md) |
| A rollback of the whole network | A client that holds a later round stops it. Each answer links that round with four bytes | A consistency proof for each answer; reading the saved round late | [witnessed-rounds](witnessed-rounds.md), [clients-as-witnesses](clients-as-witnesses.md), [linking-in-the-answer](linking-in-the-answer.md), [waiting-for-the-saved-round](waiting-for-the-saved-round.md) |

## Overload and slow machines

| Decision | What won | What lost | Entries |
|---|---|---|---|
| Who leads a shard | One score of health, whatever the cause | A rule for each cause | [one-policy-for-the-lead](one-policy-for-the-lead.md), [failover](failover.md), [a-new-leaders-backlog](a-new-leaders-backlog.md), [no-outage-in-a-surge](no-outage-in-a-surge.md) |
| Admission at a shard | Go by how long work waits, and have gateways refuse the excess | An on-off threshold; refusing at the leader | [shard-floods](shard-floods.md), [slow-committee](slow-committee.md), [overload-on-two-cores](overload-on-two-cores.md), [overload-against-the-release](overload-against-the-release.md) |
| The backlog after an outage | One state of catching up, with a fading allowance | Ending it after one calm second | [catching-up](catching-up.md) |
| Admission at a gateway | Always a rate, and a window once something is late | A rate alone; a window alone | [capacity](capacity.md), [windows](windows.md), [repeated-calls](repeated-calls.md), [first-sends](first-sends.md), [hidden-queues](hidden-queues.md) |
| A new gateway's usual load | Presume that what it is offered is usual, until it has answered as many | Being told by the old program; the network's rate | [a-new-gateways-load](a-new-gateways-load.md) |
| Who is refused | The callers who cost most | A queue or a bucket for each caller | [gateway-floods](gateway-floods.md), [fair-shares](fair-shares.md) |
| Polls of an accepted spend | They pass an overload, and a follower vouches for them | Receipts from clients; telling every gateway of every spend | [asking-again](asking-again.md), [accepted-questions](accepted-questions.md) |
| A crowd of phones | Numbered tickets, at a second address if need be | Tickets that hold a time; a ticket in the Hello | [turns](turns.md), [a-line-whose-pace-changes](a-line-whose-pace-changes.md), [knocks-that-fill-a-link](knocks-that-fill-a-link.md), [turns-and-refusals](reviews/turns-and-refusals.md), [an-on-sale-on-real-processes](an-on-sale-on-real-processes.md), [phones-in-a-surge](phones-in-a-surge.md) |
| A round's burst of proofs | Send them oldest first, at a pace, and tell each phone when to expect its own | Either half alone | [pacing-proofs](pacing-proofs.md) |
| Noticing a full link | The quickest time from Key to Request, together with repeats | The shards' reply times; repeats alone | [full-link](full-link.md), [a-smaller-rule-for-a-full-link](a-smaller-rule-for-a-full-link.md) |

[the-collapse-traced](the-collapse-traced.md) follows a fall in capacity through real processes, and says which loops drive it.

## Gateways and clients

| Decision | What won | What lost | Entries |
|---|---|---|---|
| Carrying requests | Calls, streams and datagrams share one intake | Only gRPC, which cost half as much again as a WebSocket | [client-carriers](client-carriers.md), [gateway](gateway.md), [gateway-layout](gateway-layout.md), [dispatch-states](dispatch-states.md), [single-calls](single-calls.md), [https-connections](https-connections.md) |
| A phone's spend | One sealed datagram | HTTPS, at about ten times the cost; aggregated signatures | [sealed-datagram](sealed-datagram.md), [four-datagrams](four-datagrams.md) |
| Access | Every right comes from a token, and phones get their maker's JWT | A token for every lookup; a shared MAC key; CWT | [gateway-access](gateway-access.md), [device-tokens](device-tokens.md), [charging-a-bundle](charging-a-bundle.md) |
| Retries | One state machine with one budget, and probes for silent gateways | Going by how long a spend has waited; faster heartbeats | [silent-gateways](silent-gateways.md), [one-machine-for-a-request](one-machine-for-a-request.md), [typescript-state-machine](typescript-state-machine.md), [client-load](client-load.md) |
| A current *unspent* | Five certifiers sign the lookup's nonce, in a poll that also carries their marks | Trusting dates; a nonce with every spend | [confirmed-lookups](confirmed-lookups.md), [confirmed-answers-in-the-client](confirmed-answers-in-the-client.md), [marks-in-the-poll](marks-in-the-poll.md) |
| Saying *refused* or *expired* | The wallet's own record must account for every try | The leader signing each acceptance; asking a second gateway | [what-a-client-can-say](what-a-client-can-say.md), [record-of-sends](record-of-sends.md), [typescript-guards](typescript-guards.md), [what-a-record-can-vouch-for](what-a-record-can-vouch-for.md) |
| Admitting a ticket once | Only a certified receipt opens the gate, and the phone builds what it signs | Opening on *accepted*; trusting the reader's payload | [gate-receipts](gate-receipts.md), [phones-half-of-a-scan](phones-half-of-a-scan.md) |
| Paying with several vouchers | The leaves' rounds decide a deal, so no server changes | Two-phase commit between shards; a deciding state | [vouchers-and-deals](vouchers-and-deals.md), [vouchers-in-typescript](vouchers-in-typescript.md), [links-and-passes](links-and-passes.md), [paying-an-account](paying-an-account.md), [killing-wallets-at-every-store-call](killing-wallets-at-every-store-call.md) |
| Long lists | `ProveAll` packs the answers of a stream into bundles | Calls for bundles, side by side | [lists-and-dates](lists-and-dates.md) |
| The explorer | An ordinary client, with its bundle committed | A page that sends spends to measure waits | [explorer](explorer.md) |

## Operating

| Decision | What won | What lost | Entries |
|---|---|---|---|
| Who is in the network | A signed roster, on which the certifiers agree in a chain of its own | Files edited by hand; shard 0's log; the operator's signature alone | [changing-a-network](changing-a-network.md), [five-seats-confirm-a-roster](five-seats-confirm-a-roster.md), [certified-rosters](certified-rosters.md), [changes-by-the-chain](changes-by-the-chain.md), [changes-that-fail](changes-that-fail.md) |
| Changes of several steps | The operator signs a desired state, and the certifiers take the steps | A command that must keep running with the key | [a-desired-state](a-desired-state.md), [growing-a-shard](growing-a-shard.md), [doubling](doubling.md) |
| A dead replica | A learner copies the log, the old place is closed, and the certifiers promote the learner | Promoting at once, and undoing it if a mark is lost | [unattended-repair](unattended-repair.md), [clients-under-repairs](reviews/clients-under-repairs.md), [the-roster-and-repairs-point-by-point](reviews/the-roster-and-repairs-point-by-point.md) |
| New machines' keys | Each machine offers fresh keys, signed by its own | A list made in advance; derived keys | [joining](joining.md) |
| A stolen operator's key | A file that the owner places by hand names the new key | The old key signing the new; a second offline key | [operator-keys](operator-keys.md) |
| Revoked tokens and old copies of the operator's folder | Each edition counts revocations, and the highest count decides | A majority of the machines; a set that only grows | [revocations-add-up](revocations-add-up.md) |
| Keys in hardware | The module signs votes, and licenses a key in memory for the rest | A job for every signature | [keys-in-agents](keys-in-agents.md) |
| Replacing or moving a certifier | Five others consent, and a lease from four peers stops the old process | Peers refusing its connections; a handover to the same committee | [consent](consent.md), [cancelling-a-replacement](cancelling-a-replacement.md), [moving-a-certifier](moving-a-certifier.md) |
| Losing a site | Four sites, and commands refuse a layout that newly depends on one | Counting quorums by site | [four-sites](four-sites.md), [the-wait-across-sites](the-wait-across-sites.md), [cold-links-and-a-hasty-refusal](cold-links-and-a-hasty-refusal.md), [trimming-the-calm-wait](trimming-the-calm-wait.md) |
| Upgrades | Every node switches at one round, and the old process stays as the parent | `exec` in place; always running under a parent | [switching-programs](switching-programs.md), [switching-under-load](switching-under-load.md), [work-set-aside](work-set-aside.md) |
| Containers | A node caps its own memory, and moves changing files under `data/` if its folder is read-only | Copying the folder at each start | [processes](processes.md), [containers](containers.md) |
| Diagnosis | Each node reports only what is out of bounds, and `status` names the cause | Every timing in each status; a survey on request | [diagnosis](diagnosis.md), [advice-and-pages](advice-and-pages.md), [monitoring](monitoring.md) |
| Forecasting a full shard | From the certified headers | Prometheus's `predict_linear`; stored samples | [days-until-full](days-until-full.md) |

## Code and tests

| Decision | What won | What lost | Entries |
|---|---|---|---|
| Dividing the code | Packages by lifetime, in layers | One large type split by file; a goroutine for each part | [taking-the-replica-apart](taking-the-replica-apart.md), [splitting-the-operator](splitting-the-operator.md), [a-newcomers-walk](reviews/a-newcomers-walk.md) |
| Finding rare faults | The real nodes run on a simulated clock, and the checks watch the wire | Relying on regression seeds, which drift; planted bugs replaced them | [simulation](simulation.md), [replayer](replayer.md), [last-seeds](last-seeds.md), [seeds-after-the-redesigns](seeds-after-the-redesigns.md), [planted-bugs-that-were-missed](planted-bugs-that-were-missed.md), [planted-bugs-after-the-redesigns](planted-bugs-after-the-redesigns.md), [known-failures](known-failures.md) |
| Simulating load | One spend stands for 128, and each rule is taken away to see if it is needed | Scaling only a spend's cost | [rules-under-load](rules-under-load.md) |
| Tests of whole networks | One process for each test, on a simulated clock | Real processes with a tuned runtime | [simulated-networks](simulated-networks.md), [quick-tests](quick-tests.md), [chance-failures](chance-failures.md) |
| A quick default run | Plain `go test` is quick, and any `-run` pattern runs every case | `-short`; a build tag; an environment variable | [the-quick-run](the-quick-run.md) |
| Checking the promises | A checker that shares no code judges what clients saw under real faults | Turning retries off in tests | [fault-tests](fault-tests.md), [promise-check](promise-check.md), [clients-across-sites](reviews/clients-across-sites.md) |
| What is assumed | It is written down, with the holes that stay | Closing each hole at the cost of a promise | [assumptions](assumptions.md), [holes-that-stay](holes-that-stay.md) |
| The manual | Four parts, in the field's usual words, with tests of every link and flag | Short pages in a private vocabulary | [the-manual-in-four-parts](the-manual-in-four-parts.md), [task-pages](task-pages.md), [a-newcomer-follows-the-manual](reviews/a-newcomer-follows-the-manual.md) |

## Measurements

These entries time the code of their day. [Performance](../docs/reference/performance.md) has today's figures.

| Subject | Entries |
|---|---|
| Many machines | [where-the-time-goes](where-the-time-goes.md), [the-target-on-many-machines](the-target-on-many-machines.md), [where-a-calm-wait-goes](where-a-calm-wait-goes.md), [four-sites-on-many-machines](four-sites-on-many-machines.md), [scale-out](scale-out.md), [past-runs](past-runs.md), [earlier-figures](earlier-figures.md) |
| One machine | [baseline](baseline.md), [peak](peak.md), [less-work](less-work.md), [other-paths](other-paths.md), [real-traffic](real-traffic.md), [no-slower-than-the-release](no-slower-than-the-release.md), [against-the-seventh-release](against-the-seventh-release.md) |
| A gateway's cost | [roofline](roofline.md), [gateway-cycles](gateway-cycles.md), [a-phones-spend](a-phones-spend.md), [a-gateway-near-its-sockets](a-gateway-near-its-sockets.md) |
| Replicas' and certifiers' cost | [replica-cycles](replica-cycles.md), [what-replicas-and-seats-cost](what-replicas-and-seats-cost.md), [cheaper-replicas-and-seats](reviews/cheaper-replicas-and-seats.md), [a-loaded-wide-network](a-loaded-wide-network.md), [threads-for-the-close](threads-for-the-close.md) |
| A spend's whole cost | [what-a-spend-costs-now](what-a-spend-costs-now.md), [the-cost-of-one-more-spend](the-cost-of-one-more-spend.md) |
| What safety fixes cost | [what-the-fixes-cost](what-the-fixes-cost.md), [what-closing-the-losses-cost](what-closing-the-losses-cost.md), [cost-of-the-fixes](cost-of-the-fixes.md) |
| The load generator | [bench](bench.md), [uneven-traffic](uneven-traffic.md), [bench-phones](bench-phones.md) |

## Decisions that were replaced

| Entry | Replaced by |
|---|---|
| [slow-shards](slow-shards.md), [overload](overload.md) | [attestations](attestations.md) |
| [lead-and-admission](lead-and-admission.md) | [one-policy-for-the-lead](one-policy-for-the-lead.md), [shard-floods](shard-floods.md) |
| [gateway-admission](gateway-admission.md), [gateway-pace](gateway-pace.md) | [windows](windows.md) |
| [restored-nodes](restored-nodes.md) | [going-back](going-back.md), [four-intact-seats](four-intact-seats.md) |
| [pending-from-the-marks](pending-from-the-marks.md) | [marks-in-the-poll](marks-in-the-poll.md) |
| [gate](gate.md) | [gate-receipts](gate-receipts.md) |
| [example-invoices](example-invoices.md) | [vouchers-and-deals](vouchers-and-deals.md) |
| [forgotten-answers](forgotten-answers.md), [a-restored-seat-beside-two-liars](a-restored-seat-beside-two-liars.md) | [generations](generations.md) |
