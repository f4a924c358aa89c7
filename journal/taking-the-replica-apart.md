# Taking the replica apart

**Decision.** A replica is a set of parts with three lifetimes: the process, one loading of the tree, and one term. `internal/shard` only wires them. Folders are layers, and a test holds their order.

## The problem

`Replica`, `leader` and `ledger` were one object of 61 fields and 151 methods in 37 files. `leader` reached into the replica 49 times, and most of the bugs that reviews found lay in what
survived a reload or a change of term by mistake.

## Options

| Option | Why not |
|---|---|
| Split by file and keep one type | That is what there was |
| A goroutine and channels for each part | The simulation replays because a node is one thread |
| **Packages by lifetime, each given a small `Config` of what it stands on** | Chosen. A term's parts are dropped whole, so nothing needs resetting |

The sequencer is a *guest* that the node hands to shard 0's leader, behind `sequencer.Log`. The checker hears from its voter only by a `Brief`. The gateway's routing and retries are a
state machine, `gateway/dispatch`, so that the simulation runs the real ones.

## How it was checked

2,400 seeds, themes included, gave the same traces before and after the split (f20d37b and de3cd50). Changes to the wire and the simulation were kept in other commits for that.
The flow rules were gathered unpolished, and then [replaced](lead-and-admission.md).

## What surprised me

- Two tests passed with nothing certified, and the backlog's memory bound could be removed unnoticed.
- The checker could not be separated until [attestations](attestations.md): before them the voter asked it about every header.
