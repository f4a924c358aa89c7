# No two machines stop the network

## The problem

The committee outlasts two losses, but the sequencer is the leader of shard 0, and that had three replicas. Two of its machines paused every round. A shard's size was fixed at `init`, so a running network could not be mended.

We listed what else every spend needs. Seats: a machine with two of them and any other seat's machine leave four, so the committee needs seven machines. Gateways: the default was one, even on many machines. The operator's key is in no spend's path. Any other shard stops only its own spends.

## Options

| Option | Why, or why not |
|---|---|
| A group of its own for the sequencer | A new role, a new log and a migration of its records, to get what two more replicas give |
| Five replicas of every shard | Two thirds more disks, to guard against a pause of one shard |
| **Five of shard 0, and three gateways, where the hosts file has a machine for each** | Chosen. Sizes that are given on the command line are kept |

Where the machines are too few nothing can help, so `init` and the commands that change a network name the machines whose loss would stop it.

## Growing with no change of members in the log

We expected to need Raft's joint consensus: two of three and three of five need not meet. But this log already allows a majority to come back on empty disks. The certifiers grant a term to one claim, and only to a log that reaches their marks. A majority matters only for the number of copies. So each replica simply counts the replicas in the roster that it has, and the leader keeps its term. A test cuts two replicas with the old roster off from three with the new, and only the side with the marked entries leads.

The price is that newcomers count at once. Until they have copied the tree, all three old replicas are needed, which is the exposure of a `move`. Learners would avoid that, for a second roster and a second state to resume after a crash. We refuse instead any growth in which the old replicas are not a majority: one to three, and three to seven.

Our first version appended to the leader's list of followers. A job that was reading for a follower held a pointer into the old list. It is now an array of the largest size.

## A new shard that starts late

A new replica that heard nobody for its first 3 s loaded round 0, and then fetched each round's leaves by itself. A store keeps leaves by ID, so each fetch was a pass over the old shard's disk. It now fetches stretches of up to two million leaves, or copies the tree again if it is 64 rounds or more behind.

With 1.8M leaves and 370 rounds, on a machine at a load average of 30 to 140:

| | The split takes | The old replicas read |
|---|---|---|
| Before | 22.1, 33.8 and 25.6 s | 20,215 to 20,875 MiB |
| Now, 3 s of silence included | 5.8, 5.5 and 5.8 s | 97 to 98 MiB |
| With no silence, either | 1.3 to 1.7 s | 86 MiB |
