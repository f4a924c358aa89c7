# The target on many machines

Each question here was written before its run. [Where the time goes](where-the-time-goes.md) has the tables of phases.

## Second run: five checking seats, and phones

The first run was of 3b5c1670, before five seats checked a slice, before *accepted* waited for witnesses, and before the chain of rosters. One machine cannot hold three replicas of two billion leaves, nor carry 150,000 spends a second beside their senders, and it has no distance. So:

1. Do 150,000 a second on two billion leaves, in four sites 30 ms apart, keep a p99 of 1.35 s? Which phase is now furthest from its limit?
2. Do they keep 1.6 s when four in five come from new phones, 60 ms away, with 1% loss each way? That has never been run on this protocol.
3. Does the loss of a site with two seats still refuse nothing, with 99.9% within 3 s, now that two seats are in reserve?
4. At 300,000 a second, what gives way now that the seats do less?

The layout is that of the first run, with twelve generators in place of eight, as phones cost them more.
