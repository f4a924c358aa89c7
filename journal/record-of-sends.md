# A wallet's record of its sends

## The problem

*Refused* told a wallet that no request for its spend had been logged. Three bugs showed that no node can know that: [a gateway may still hold an earlier request](bugs/held-request-is-certified-after-a-refusal.md), and a leader that was [deposed](bugs/deposed-leader-refuses-an-accepted-spend.md), or whose [shard was recovered elsewhere](bugs/recovered-shards-old-leader-refuses-a-certified-spend.md), answers from a log that is no longer the shard's. Each needs an earlier send, and the wallet knows of that.

The shard's `not_logged` stays, as a second condition. It covers what a record cannot: a spend that somebody else sent, or that an earlier release sent before there was a record.

## The rule

The first design was a set of states: add before sending, and remove only if this call added the state and no other has used it since. That last clause needs a lock or a second marker, and Node has no file locks. So each request has an entry of its own instead, and removes only that. *Refused* is "none is left for this state". Nobody needs to know who was first, so `Add` reads nothing, and the record is read only for a refusal that is otherwise certain. Two requests that are refused together also leave the record clean, which the set did not.

## The folder

These were compared on paper, and only the last was built.

| Layout | Why not |
|---|---|
| A file for each state | A terminal at 37 spends a second uses 3.2 million inodes a day. Entries of certified spends must stay, so a usual disk runs out in days |
| One log | One sync for a batch, but each refusal reads all of it |
| 256 logs | A stream's batch costs up to 256 syncs |
| **16 logs** | At most 16 syncs for a batch, in parallel, and a sixteenth to read |

Appends of one write do not interleave on a local disk, which is all the exclusion that it needs. Lines have a fixed length and start with their newline, so a torn one spoils no other, and zeros after a power cut are passed over.

`go test ./client -run NONE -bench Folder`, once, on four cores of a busy machine: adding 1 entry took 1.3 ms, 100 took 4.5 ms, and 10,000 took 10.5 ms. Asking about a state in a record of a million took 2.8 ms, from the page cache.

A record of a billion spends would take seconds to answer, and those refusals would be *unknown*. Such a terminal should put the three calls on its database, or say `NewSpends`.

## Where a stream waits

Starting each request only after its write would have needed a state before the machine's first, which closing and timing out must both know. Instead the request starts at once, and the connection's writer waits for the latest write among those that it is about to send. To the machine that is a slower link, and a batch costs no allocation for each spend.

## The command line

The record is `KEY.sent`, after links are followed. A fallback in the home folder, for a key that is read-only or piped in, was rejected: in a container it is empty at every run, and an empty record is what says *refused*. Those keys get *unknown* unless `--record` names a folder.

## What was left

A wallet that was restored had a record that lacked sends, and was believed. A record now [vouches only for keys that it has seen born](what-a-record-can-vouch-for.md).
