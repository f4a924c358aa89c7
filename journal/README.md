# The journal

Each entry records one decision: the problem, the options with their figures, and what failed. An entry describes the code of its day, and [the manual](../README.md#documentation) describes today's. This page lists the decisions that still hold. Where a line has several entries, the later ones amend the first.

[`bugs`](bugs) has one entry for each bug, and [`reviews`](reviews) has the second readings. Models wrote them all.

## The tree and its proofs

- Paths end in tagged buckets, so an insert seldom reads the disk: [classic-tree](classic-tree.md), [tree](tree.md), [tree-hashing](tree-hashing.md), [large-subtrees](large-subtrees.md).
- Replicas and certifiers insert with the same code: [tree-witnesses](tree-witnesses.md).
- Each format has one encoding, and two verifiers must agree on it: [formats](formats.md), [typescript-sdk](typescript-sdk.md), [same-verdicts](same-verdicts.md), [bundles](bundles.md).
- Signatures are checked in batches, by every seat and replica: [signatures](signatures.md), [p256](p256.md), [cheaper-checks](cheaper-checks.md), [forgers-apart](forgers-apart.md).
- A spend may sign its last round: [last-round](last-round.md).
- A proof needs five signers who still sit: [retired-keys](retired-keys.md), [five-sitting-signers](five-sitting-signers.md), [whom-nodes-believe](whom-nodes-believe.md), [erasing-retired-keys](erasing-retired-keys.md).
- An import stops at the first doubt: [genesis](genesis.md), [strict-import](strict-import.md).

## The log and certification

- The tree is a function of the logs and the certified cuts, and the committee witnesses each log: [log](log.md), [replica](replica.md), [former-keys-and-terms](former-keys-and-terms.md), [signed-cuts](signed-cuts.md).
- Certifiers vote under ballots, and none leads: [certification](certification.md), [locks-and-clocks](locks-and-clocks.md), [failed-attempts](failed-attempts.md).
- Limits count seconds, so that rounds can be short: [short-rounds](short-rounds.md). A chance delay costs no last step: [lost-last-steps](lost-last-steps.md). A new leader gets through its backlog: [a-new-leaders-backlog](a-new-leaders-backlog.md).
- Five seats check a busy shard, and a far site gets one copy: [five-seats-check](five-seats-check.md), [bytes-between-sites](bytes-between-sites.md).
- A round is built and attested in steps while it is open: [steps](steps.md), [attestations](attestations.md), [skipped-rounds](skipped-rounds.md), [late-closes](late-closes.md).
- Any of seven replicas may sequence, under a lease: [a-sequencer-on-a-lease](a-sequencer-on-a-lease.md), [the-records-quorums](the-records-quorums.md).
- A busy shard logs nine batches a round: [timed-batches](timed-batches.md).
- A seat may check on many machines: [checkers](checkers.md), [revoking-keys](revoking-keys.md).
- Nodes keep one connection for each peer and lane, and say little when idle: [transport](transport.md), [peer-limits](peer-limits.md), [a-quiet-network](a-quiet-network.md), [dead-addresses-and-throttled-buckets](dead-addresses-and-throttled-buckets.md).

## Storage and the archive

- Leaves are merged at a level rate: [leaf-store](leaf-store.md), [large-shards](large-shards.md), [old-states](old-states.md).
- A replica starts from an outline, or copies from a peer: [quick-restart](quick-restart.md), [batched-copies](batched-copies.md), [large-copies](large-copies.md).
- The seats replace a dead replica by themselves: [unattended-repair](unattended-repair.md), [clients-under-repairs](reviews/clients-under-repairs.md).
- Every replica keeps every round: [history](history.md), [old-cuts](old-cuts.md), [roots-of-a-split](roots-of-a-split.md).
- Seats sync what proves a dead shard's spends before those are accepted: [evidence-from-witnesses](evidence-from-witnesses.md), [evidence-on-disk](evidence-on-disk.md), [entries-before-their-marks](entries-before-their-marks.md).
- The log writes its last batches twice: [log-files](log-files.md), [last-batch](last-batch.md).
- Small damage costs little, and a failed read deletes nothing: [damaged-disks](damaged-disks.md), [failed-reads](failed-reads.md), [kept-sizes](kept-sizes.md).
- The archive is written from the log, read back, and pruned: [archive](archive.md), [archive-read-back](archive-read-back.md), [pruning](pruning.md), [archive-requests](archive-requests.md), [one-kind-of-pack](one-kind-of-pack.md), [idle-listings](idle-listings.md).
- A lost shard gets a new log, and never an earlier round: [restart](restart.md), [recover](recover.md), [reading-a-damaged-archive](reading-a-damaged-archive.md), [recovery-through-a-power-cut](recovery-through-a-power-cut.md), [a-recovery-keeps-the-record](a-recovery-keeps-the-record.md).
- Another process takes a running replica's backup: [backup](backup.md).

## Rollback

- After a full stop, nodes wait for every node and the archive: [going-back](going-back.md), [going-back-unseen](going-back-unseen.md).
- A certifier on doubtful data needs four intact seats: [four-intact-seats](four-intact-seats.md), [a-restored-seat-beside-two-liars](a-restored-seat-beside-two-liars.md).
- A wiped seat rejoins in a new generation, so no quorum counts what it has forgotten: [generations](generations.md), and before that [forgotten-answers](forgotten-answers.md).
- The seats certify a chain of rosters: [certified-rosters](certified-rosters.md).
- Machines join with keys of their own: [joining](joining.md).
- The operator signs a desired state, and the seats take the steps: [a-desired-state](a-desired-state.md).
- The target, run on many machines: [the-target-on-many-machines](the-target-on-many-machines.md).
- Marks name a running hash of the log: [marks-bind-the-entries](marks-bind-the-entries.md).
- Seats sign their notes, and a leader cannot undo its own term: [a-leaders-own-term](a-leaders-own-term.md), [marks-and-signers](reviews/marks-and-signers.md).
- Followers check signatures only on doubt: [checking-on-doubt](checking-on-doubt.md).
- Starting on a quorum is off by default: [starting-on-a-quorum](starting-on-a-quorum.md).
- A client that holds a later round stops the network: [witnessed-rounds](witnessed-rounds.md), [clients-as-witnesses](clients-as-witnesses.md), [linking-in-the-answer](linking-in-the-answer.md), [waiting-for-the-saved-round](waiting-for-the-saved-round.md).

## Overload and slow machines

- The healthiest replica leads: [one-policy-for-the-lead](one-policy-for-the-lead.md), [failover](failover.md).
- A leader admits by how long work waits, and gateways refuse its excess: [shard-floods](shard-floods.md), [slow-committee](slow-committee.md), [catching-up](catching-up.md), [overload-on-two-cores](overload-on-two-cores.md), [overload-against-the-release](overload-against-the-release.md).
- Gateways and clients bound the requests in flight: [capacity](capacity.md), [windows](windows.md), [first-sends](first-sends.md), [hidden-queues](hidden-queues.md).
- Refusals fall on the callers who cost most: [gateway-floods](gateway-floods.md), [fair-shares](fair-shares.md).
- Questions about an accepted spend still pass: [asking-again](asking-again.md), [accepted-questions](accepted-questions.md).
- A crowd of phones waits for turns, at another address if need be: [turns](turns.md), [turns-and-refusals](reviews/turns-and-refusals.md).
- A gateway paces its proofs, and admits less when its link is full: [pacing-proofs](pacing-proofs.md), [full-link](full-link.md), [a-smaller-rule-for-a-full-link](a-smaller-rule-for-a-full-link.md), [an-on-sale-on-real-processes](an-on-sale-on-real-processes.md), [phones-in-a-surge](phones-in-a-surge.md).

## Gateways and clients

- Every carrier submits to one intake: [client-carriers](client-carriers.md), [gateway](gateway.md), [gateway-layout](gateway-layout.md), [dispatch-states](dispatch-states.md), [single-calls](single-calls.md), [https-connections](https-connections.md).
- A phone's spend is one sealed datagram: [sealed-datagram](sealed-datagram.md), [four-datagrams](four-datagrams.md).
- Every right comes from a token: [gateway-access](gateway-access.md), [device-tokens](device-tokens.md), [charging-a-bundle](charging-a-bundle.md).
- One state machine decides retries, from one budget: [silent-gateways](silent-gateways.md), [one-machine-for-a-request](one-machine-for-a-request.md), [typescript-state-machine](typescript-state-machine.md), [client-load](client-load.md).
- Five seats confirm each *unspent*: [confirmed-lookups](confirmed-lookups.md), [confirmed-answers-in-the-client](confirmed-answers-in-the-client.md), [marks-in-the-poll](marks-in-the-poll.md).
- *Refused* rests on the wallet's own record: [what-a-client-can-say](what-a-client-can-say.md), [record-of-sends](record-of-sends.md), [typescript-guards](typescript-guards.md), [what-a-record-can-vouch-for](what-a-record-can-vouch-for.md).
- Only a certified receipt opens a gate: [gate-receipts](gate-receipts.md), [phones-half-of-a-scan](phones-half-of-a-scan.md).
- Payments and swaps are the clients' rules: [vouchers-and-deals](vouchers-and-deals.md), [vouchers-in-typescript](vouchers-in-typescript.md), [links-and-passes](links-and-passes.md), [paying-an-account](paying-an-account.md), [killing-wallets-at-every-store-call](killing-wallets-at-every-store-call.md).
- The SDKs take lists and dates: [lists-and-dates](lists-and-dates.md).
- The explorer is an ordinary client: [explorer](explorer.md).

## Operating

- A signed roster names the nodes: [changing-a-network](changing-a-network.md), [growing-a-shard](growing-a-shard.md), [doubling](doubling.md), [changes-that-fail](changes-that-fail.md), [forgetting-former-keys](forgetting-former-keys.md).
- A key in a hardware module signs votes first, and licenses a key in memory for the rest: [keys-in-agents](keys-in-agents.md).
- The operator's key changes only by a file on each node: [operator-keys](operator-keys.md), [five-seats-confirm-a-roster](five-seats-confirm-a-roster.md).
- Five certifiers must consent to a new key or address: [consent](consent.md), [cancelling-a-replacement](cancelling-a-replacement.md), [moving-a-certifier](moving-a-certifier.md).
- Outlasting the loss of a site takes four: [four-sites](four-sites.md), [the-wait-across-sites](the-wait-across-sites.md), [cold-links-and-a-hasty-refusal](cold-links-and-a-hasty-refusal.md), [trimming-the-calm-wait](trimming-the-calm-wait.md).
- An upgrade switches every node at one round: [switching-programs](switching-programs.md), [switching-under-load](switching-under-load.md), [work-set-aside](work-set-aside.md).
- A node caps its own memory, and can run from a read-only folder: [processes](processes.md), [containers](containers.md).
- `status` names the cause of each problem: [diagnosis](diagnosis.md), [advice-and-pages](advice-and-pages.md).
- Nodes export their health and a forecast of growth: [monitoring](monitoring.md), [days-until-full](days-until-full.md).

## Code and tests

- Folders are layers, and each has one job: [taking-the-replica-apart](taking-the-replica-apart.md), [splitting-the-operator](splitting-the-operator.md), [a-newcomers-walk](reviews/a-newcomers-walk.md).
- The real nodes run on a simulated clock: [simulation](simulation.md), [replayer](replayer.md), [rules-under-load](rules-under-load.md), [simulated-networks](simulated-networks.md), [quick-tests](quick-tests.md), [the-quick-run](the-quick-run.md), [chance-failures](chance-failures.md).
- A checker that shares no code judges real faults: [fault-tests](fault-tests.md), [promise-check](promise-check.md).
- Other systems' failures, and planted bugs, test the tests: [known-failures](known-failures.md), [planted-bugs-that-were-missed](planted-bugs-that-were-missed.md), [last-seeds](last-seeds.md).
- What the code assumes of others is written down: [assumptions](assumptions.md), [holes-that-stay](holes-that-stay.md).

## Measurements

- One machine: [baseline](baseline.md), [peak](peak.md), [less-work](less-work.md), [other-paths](other-paths.md), [real-traffic](real-traffic.md), [what-the-fixes-cost](what-the-fixes-cost.md), [what-closing-the-losses-cost](what-closing-the-losses-cost.md).
- The cost of a spend: [where-the-time-goes](where-the-time-goes.md), [roofline](roofline.md), [gateway-cycles](gateway-cycles.md), [a-phones-spend](a-phones-spend.md), [a-gateway-near-its-sockets](a-gateway-near-its-sockets.md), [replica-cycles](replica-cycles.md), [what-replicas-and-seats-cost](what-replicas-and-seats-cost.md), [what-a-spend-costs-now](what-a-spend-costs-now.md), [the-cost-of-one-more-spend](the-cost-of-one-more-spend.md), [a-loaded-wide-network](a-loaded-wide-network.md), [threads-for-the-close](threads-for-the-close.md), [cost-of-the-fixes](cost-of-the-fixes.md), [its review](reviews/cheaper-replicas-and-seats.md).
- Many machines: [scale-out](scale-out.md), [past-runs](past-runs.md), [earlier-figures](earlier-figures.md), [four-sites-on-many-machines](four-sites-on-many-machines.md), [where-a-calm-wait-goes](where-a-calm-wait-goes.md).
- The load generator: [bench](bench.md), [uneven-traffic](uneven-traffic.md), [bench-phones](bench-phones.md).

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
