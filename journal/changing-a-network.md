# Changing who is in a running network

## The problem

Splitting a shard, moving a replica and replacing a certifier all change who may talk to whom, while some nodes are down and the command itself may be killed. The options below were weighed by argument, and only the chosen one was built.

## Where the list of nodes lives

| Option | Why not, or why |
|---|---|
| In each node's configuration, edited by hand | Dozens of machines to edit and restart, in the right order |
| In shard 0's log | Certifiers and gateways do not read it, and it cannot be changed when shard 0 is what needs repair |
| **A versioned roster, signed by an operator's key** | Any node can check it, so any node can pass it on |

Each second a node compares rosters with one random peer. The operator's commands use the same exchange with every node, which also tells them who is ready and which round is newest. An operator's folder that was restored from a backup learns the newer roster that way before it signs anything.

That key must not become a way round the committee. So the roster only *asks* for a new committee. Each certifier has a file naming the one committee that its own operator approves. Keeping a list of approved keys instead was rejected: it would let the network's operator bring back a retired, perhaps stolen, key.

## Moving a replica without a Raft membership change

A moved replica keeps its name, and gets a new key, a new address and an empty disk. To its shard that is a replica that lost its disk, a case which claims and marks must already survive. Joint consensus would be a second mechanism, resting on the members' own disks.

The cost is that the shard runs one replica short until the copy ends. `move` therefore refuses unless a majority is ready without it, and cannot move a shard's only replica.

The old process gets the new roster half a second before the others, so that it can hand over while they still trust its key. Its folder is moved aside only after it has exited. A node opens files by path, so it would otherwise write into its successor's folder.

## A crash at any step

"Split shard 0" is not idempotent: run twice, it splits twice. Reading the intent back from the roster fails in one case, a crash after the split has happened and before the command has said so. So a change is written whole into `operator/pending`, committed by one rename, and kept until the network shows its result. The same command line resumes it. `TestChangesSurviveACrashAtEveryStep` kills `split` at six steps and `move` at seven.

## Measured

One local run on a busy machine: 500,000 leaves, 500 ms rounds, and `bench` at 1,000 spends a second for 30 s. During it, a split took 4.7 s, moving `aggregator-0-0` took 10.1 s, replacing a certifier 2.0 s, and a gateway was added. All 30,000 spends were certified and none was refused; p99 was 860 ms and the longest wait 1,103 ms.

That run showed one flaw. `up` started the new certifier before its operator had copied the key in, and left it down. It now starts a folder again when a missing key appears.
