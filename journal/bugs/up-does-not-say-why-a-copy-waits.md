# `up` does not say why a copy waits

**Open. Found by** a tester, a model, of [the guard for copies with no archive](old-copy-with-no-archive-spends-twice.md).

**How it showed.** A network with no archive was copied, or unpacked from a tar file, and started with `up`. That printed only the names of the replicas that it waited for, for ever.
`status` and the logs had the reason, but named `resume --last-state` without the folders that it needs. With the replicas' folders it worked, and all data was there.

**Cause.** `up` learns only whether a node is ready. That is older than the guard, which made a plain copy of such a network wait.

**Not fixed,** and not tried, for lack of time. The changelog's step now has the whole command.

**Test.** `up-does-not-say-why-a-copy-waits`, expected to fail.

**Closed.** `up` now prints each reason that lasts, and the command. `TestACopiedNetworkWaitsForTheOperatorsWordWhateverItsArchive` shows it.
