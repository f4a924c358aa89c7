# Review of the manual against the fourth release

A model that wrote neither the manual nor the code compared the README, the guarantees and the changelog with what 87f357c promised.
It read above all what had changed since c3177004, where [an earlier reading](the-known-issues.md#the-promises-against-the-fourth-release) ended. That reading's list still stands.
The changes since ca7199ee were checked by reading their code and entries. Nothing was run but a check of the links and of the tests' names.

**Verdict.** The five promises have their old words. Each promise below is weaker, and each is a fix's recorded cost, so none had to be restored.

| Weaker now | Ground |
|---|---|
| With four or more certifiers down for 20 rounds, or three and a fourth restarted, a new spend is turned away as *unknown*, and not as *refused*. This touches the fifth promise | [A cost](../bugs/recovered-shards-old-leader-refuses-a-certified-spend.md): the old answer could be false. It is [a known issue](../bugs/restart-in-a-pause-ends-refusals.md) too |
| A spend that is sent twice to one gateway can be *unknown* the second time, and not *refused* | [A cost](../bugs/joined-retry-is-refused-though-certified.md) |
| With three certifiers down, no *unspent* is proved after 20 rounds. With five down, the newest round is refused too | [A cost](../bugs/one-faulty-certifier-makes-unspent-stale.md) |
| *Unspent* waits for a round trip, or at a mirror for a round. A mirror that is 5 s late gives none | [A cost](../bugs/unspent-is-out-of-date.md), and [the 5 s bound on an answer leaves no choice](../bugs/late-mirror-refuses-every-unspent.md) |
| A client of a slow shard waits up to 30 s, where it was told *unknown* at its deadline | [A cost](../bugs/slow-syncs-end-accepted-spends-unknown.md) |
| A stall can refuse spends: a silence of the committee of over 1.5 s, or a leader that is seven rounds behind | Costs of [one fix](../bugs/spends-logged-after-third-certifier-is-lost.md) and [another](../bugs/lagging-leader-logs-spends-past-their-deadline.md) |
| Three seats with full disks pause every shard, and a certifier's start beside a dead shard can pause them for 5 s | Costs of [one fix](../bugs/full-seats-do-not-hold-a-round.md) and [another](../bugs/starting-certifier-ends-a-hold.md). The second is a known issue |
| A copy of a network needs `resume` if its archive is a folder, is empty or was changed since, or if it has none. So does `recover` on copied certifiers | Costs of four fixes: for [a folder](../bugs/copy-with-the-archive-spends-twice.md), [a bucket](../bugs/old-copy-goes-by-a-bucket-that-was-left.md), [no archive](../bugs/old-copy-with-no-archive-spends-twice.md) and [`recover`](../bugs/recover-of-an-old-copy-spends-twice.md) |
| With an archive in a folder, copies no longer catch up with a replica that has the newest disk by themselves | [A cost](../bugs/copies-beside-a-holder-wait-for-the-operator.md), and a known issue |
| `move` and `grow` wait 25 s if most of a shard misses the roster | [A cost](../bugs/newcomers-elect-behind-a-cut-off-majority.md) |
| A default network's folder cannot be moved without `archive set`, or lie in a path that is not UTF-8 | [A cost](../bugs/default-network-has-no-archive.md), of which the first is a known issue |
| New data, and that of the first three releases, does not open on a full disk | [A cost](../bugs/copy-goes-on-unasked.md) |
| `operator rotate` gives a name back only to a node that it has seen, and asks before it undoes a change of archive | Costs of [one fix](../bugs/rotate-from-an-old-folder-revives-nodes.md) and [another](../bugs/rotate-from-an-old-backup-drops-the-archive.md) |
| Root's commands refuse a user's link to what is not that user's | [A cost](../bugs/sudo-gives-keys-and-folders-to-root.md) |
| After a gate's records are restored, a ticket that was admitted since is *doubtful*, and not *used* | [A cost](../bugs/gate-calls-an-unopened-ticket-used.md) |
| Two liars and a retired key can end an audit with an alarm, if they deceive an honest seat | [A cost](../bugs/monitor-misses-a-fork-in-a-finished-epoch.md) |
| `check` says *cannot tell* of a sound replica whose round has no subtree roots | [A cost](../bugs/check-calls-uncompared-leaves-intact.md) |
| An import refuses a right list that has an empty column in one place | [A cost](../bugs/import-takes-rows-that-are-all-shifted.md) |
| A WebSocket that keeps sending fragments of under six bytes is hung up on | [A cost](../bugs/endless-websocket-fragments.md) |
| The peak is lower, as replicas need 40% more processor time | [A cost](../what-the-fixes-cost.md). The peak has not been measured again |

## What was mended

- Six sentences claimed what the known issues deny, and now point there.
- The API's page said that any long pause costs every gateway its touch. Only one with three certifiers down does.
- Seven changes of behaviour had no upgrade step.
- Five open cases were only in the journal, and are now among the known issues. None of them has a test, as the reader changed only documents:
  a follower that cannot vote, a deposed leader's refusal, a certifier's start beside a dead shard, `prove` at a mirror, and `check` of a lost kept file.
- Two late finds are listed too, also with no test: [an idle certifier that frees a copy](../bugs/idle-node-frees-a-copy-of-a-running-network.md), and [the silence of `up`](../bugs/up-does-not-say-why-a-copy-waits.md).
