# Restored nodes wait for vouchers

## The problem

With every node restored from backups, the network certified old rounds again. On c481835, `TestRestoringEveryNodeCertifiesNoRoundTwice`
spends one state twice. So do both mixes of wiped certifiers with restored and wiped replicas.

## Options

| Option | Why not, or why |
|---|---|
| One unrestored peer vouches, as the review suggested | It may lie, or have been down since before the backup. A certificate proves that a round exists, never that it is the newest |
| Three certifiers | They meet every quorum, but two may lie and the third be stale |
| Four certifiers, or most of shard 0 | Chosen. Four is what a starting certifier already needed, so an ordinary restore needs nothing new |
| Run the logic, and filter its messages | Needs a list of harmless messages, kept in step with two roles. One mistake lets an empty peer learn the old state and vouch for it |
| Do not start the logic | Chosen. It has no list, and needed no change in the replica. The price is that a waiting replica cannot serve a live backup |

A replica may not go by shard 0's majority: with the certifiers' marks gone, its vote could elect a stale peer.

## Wrong guesses

- We first let a wiped node run, and only kept it from vouching. But seven wiped certifiers and two wiped replicas make a quorum without
  the restored replica, and start again from the genesis. So a file beside `data/` now says that the folder has run, and a wiped node
  waits like a restored one.
- We first meant to clear the mark on being vouched for. A certifier stores its newest round lazily, so a crash just then would leave old
  data with no mark. It is now cleared once the node is ready and sees a further round.
- We considered requiring the vouchers to be at least as far as the node. A certifier's stored round may trail a replica's by one, which
  would have held a single-replica shard for ever after a full stop.

## Left open

A disk snapshot, or a fresh copy of the folders that `init` wrote, carries no mark. [Going back in time](going-back.md) deals with those.
