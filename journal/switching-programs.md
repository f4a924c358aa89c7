# Upgrading without a stop

[A later entry](switching-under-load.md) changes when nodes leave and start, and times out a hung program.

## The problem

Three upgrades in a row changed the protocol between nodes, so each stopped every node of seven organisations. A trial took 8 s with everything scripted in parallel, and at least 57 s on a disturbed machine, where 31,253 spends were refused. The stop was also a cold start, so one dead gateway held it until five organisations ran `resume`. And the new program rewrote the data as it opened it, so there was no way back.

Speaking two protocols would have no pause, but needs a safety argument for each pair of releases. So all nodes change together.

## A round, but no new epoch

The first design made the switch a handover from the committee to itself, so that no ballot would cross versions. It was not built, for three reasons:

- **Going back would need a round** from the new program, and a program that certifies nothing is the likeliest reason to go back.
- **Every client would see it.** A new epoch is a handover to learn, and one more in every network file.
- **It protects nothing more.** To allow going back, the new program must read and write the old stored format. So it honours the old program's promises and locks, as after any crash.

Instead the roster names a program and a round. A node leaves a quarter of a round after it sees that round, which lets the proofs out, or after two rounds' time with none. To consensus this is a crash of every node, and `ballot` did not change. The simulation's theme 64 spreads the leaving over 3 s, at any point of a round, beside a dead site or two liars.

The price is a rule for releases: one that changes what a stored vote means must do so with a new format, at `finish`.

A straggler has to learn of the switch, and a node takes a roster only if five certifiers answer. So the exchange of rosters works across versions, under a second name in the TLS handshake. Nothing else does.

## Showing that a node kept running

The rollback guard skips its wait for every node if three certifiers have seen a round since they started. After a switch none has. So each program tells its successor, over a socket pair, its newest round and the time. A file in the socket's place is refused. An environment variable was ruled out, since a unit file could replay it.

The successor counts as live only if that word is under 10 s old, its data is intact, and its disk is at most two rounds behind. A check for the exact round would fail at every switch: certifiers store a certificate only with their next vote, and all six living ones were one round behind. The successor passes the word on even if it never sees a round, or going back from a dead release would be a cold start. Theme 65 tries old disks and long sleeps. The two themes and one test catch all six planted bugs.

## Who holds the process

| Way | Why not, or why |
|---|---|
| `exec` the new program in place | The simplest. But nothing can load early, and if it crashes, the word above dies with it. `up` and `node` restart nothing, so nobody would even be left to take the roster that goes back |
| Load into shared memory, then `exec` | Loads early, and has the same crash |
| Always run under a parent | Changes every node's signals and memory, for something that happens a few times a year |
| **Become the parent at the first switch** | Chosen. The old process executes itself as a *keeper*, of 25 MB resident. It keeps the process ID, and starts the old program again after a crash |

A node that falls back, or has nothing staged, first had a standby mode in the design. It now simply runs the old program. Two programs cannot both have five seats, and if a release crashes everywhere, the network comes back with no command.

`finish` is another switch, to the same program. So a migration runs on closed files, and a process has one format for life.

## What makes the pause short

70M leaves on one replica, 3,000 spends a second, a certifier and a gateway dead, and everything on three cores of a busy machine. Each row is one run of `benchmarks/run upgrade`, with four switches.

| | From leaving to a loaded tree | From there to leading | Longest gap between rounds, where 1 s is none |
|---|---|---|---|
| The switch alone | 0.65 to 0.82 s | 0.31 to 1.06 s | 1.40 to 2.43 s |
| With a flush after each round | 0.68 to 0.92 s | 0.08 to 0.10 s | 1.21 to 1.59 s |
| And the tree loaded early | 0.36 to 0.44 s | 0.01 to 0.50 s | 1.13 to 1.47 s |

**The wrong guess** was that loading the tree is the cost. Replay was the larger part: leaves reach the disk up to 40 rounds late, and a start applies those rounds again. So while a spare exists, the old program flushes after every round. Replay grows with the rate, and loading with the leaves.

Loading early took the tree itself from 290 to 460 ms down to 9 to 23 ms. It gains nothing without the flush, since a tree cannot go back to the round that the leaves have reached. The spare reads the outline's files as they grow, one write behind. Nothing in it is trusted: every root is compared as at any start, and a spare that is ahead starts again. It costs a second tree in memory for a few seconds.

The first follower never advanced, as it looked for new rounds only up to the first that it might not apply. The benchmark hid that, because falling back is quick at this size. A test that counts the files read showed it.

Left: a replica's process takes 0.2 to 0.3 s to end, at 20M leaves or 70M, where a certifier's takes 0.05. Two of the last row's four elections took 0.5 s. Neither cause was found. With three replicas of 25M leaves, one of them dead, the gaps were 1.01 to 1.15 s.

**With no processor to spare it is not free.** At 5,000 a second, a fifth from phones, the three cores were saturated and `bench` itself ran 1.5 s late. One run then had 479 of 505,070 spends refused and 12 unknown, and another had one unknown. Both had that first follower. Waits rose as much while the spares started as at the switch.

## Clients

A gateway's sockets pass through the keeper, because a phone that finds every port closed turns to HTTPS for five minutes. That gained less than expected, as a gateway is back within 0.1 s. Of 9,600 phones' spends through three switches, 458 and 480 went by HTTPS, against 489 and 510 with the sockets closed, and 479 with no switch. It is kept for a slow start, and for a crash. Connections are not passed on: streams connect again and resend, as after any lost gateway.

## Left out

- A new network starts on its program's oldest format. Once a release has two, `init` should name the newest; until then `upgrade finish` raises it.
- Phones that reach a gateway in its first 5 s wait out those seconds, if it has missed the switch. Streams and calls do not. Having such a gateway count as isolated changed nothing in eight runs, so that was dropped.
- A program that hangs is not timed out, as a keeper cannot tell that from a paused process.

## Why all seven seats must stage it

Five could include two liars, which would leave three.

**A seat on restored data does not count, though it is ready.** While rounds run, holders of the sequencer's record that [are sure](the-records-quorums.md) make up for it. A switch restarts them all. Theme 101 restores a seat 0.3 to 5 s before a switch, beside two liars or two seats that die then. In 12 of 60 seeds the seat was ready, and rounds stopped. None forked. They went on in every seed in which it had the word above to pass on, so that is what a seat now reports, and the command waits 30 s for it.

| Other way | Why not |
|---|---|
| Holders pass on that they are sure | It would put the keeper into the argument for safety, which now takes a switch for a crash |
| Ask for five such seats | Two of them may lie |
| Ask for it always | Only rounds end the doubt, so it would bar the way back from a program that certifies nothing. It applies while any replica is ready |

## A switch whose command was killed

Other changes keep their grounds, and a later command publishes them if those still hold. A switch's grounds were only that the same nodes were caught up. So it was published after three seats had deleted the program, also by `upgrade switch` itself, whose wait shows the folder's roster to every node.

Asking again who has staged it would not have been enough. The spares end a minute after their command, and the round is long past, so each node would leave alone and start cold. A switch that no node has taken is now always called off, and planned afresh. That comes before the check of the command's own program, since the folder's roster names one that the network does not run. A rotation whose old key is lost can ask nobody at first, so it does this once the nodes have the new key (`TestAKilledSwitchThatNoNodeTookIsPlannedAfresh`).

## Which bytes

`upgrade stage` ran whatever file it was given, as the node's user, and printed the hash afterwards. It now takes the hash first. A signature by the project was the other choice, but that would make one key the master of seven organisations.
