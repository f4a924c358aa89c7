# Replacing the operator's keys

## The problem

On c481835 an old backup of the operator's folder issued a TLS certificate and moved a replica. It holds two secrets: the roster key
and the TLS authority's key. Its tokens are only hashes. The hard part is that a thief can sign whatever the owner can, and may go first.

## Who wins

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
|---|---|
| The old key signs the new | The thief can too, and the first to do so wins |
| A second key, kept offline, whose hash the roster commits to | Released networks have none, so the thief could commit to one first. It ends up in the same backup |
| Five certifiers sign the new key, and nodes pass that on | A thief's roster can retire every node, and then nothing is passed on. It would still need a file |
| **A file in each node's folder** | It is the one thing that the owner has and the thief lacks. No message changes whom a node obeys, so there is no race |

The price is one file to copy to each node, even when nothing was stolen. A node that is restored from an older backup needs that file too.

## What the thief did meanwhile

The first sketch put the operator's last roster in that file. But the thief may have split a shard, or moved every replica, and may do more
while the file is being copied. Certified cuts and stored marks would then name shards and keys that the roster lacks.

So the file holds only keys. It freezes the node on whatever roster it has, and lets it start even if that roster retired it. The operator
collects the frozen rosters, and signs one that keeps their splits, finished restarts and keys. That roster need not be a successor: a
thief can use up the versions (2^64−1) and the 64 former keys of a name, or give different nodes different rosters.

The thief's replicas may hold the only copy of some spends, so they leave one at a time. We first assumed that they would serve their
successors. They cannot, as they refuse the new key's rosters, so each roster is also signed with the old key and shown to them alone. If
they do not serve, the last is kept until `--force`, which cannot be undone. A replica that the thief retired gets its old key and disk
back: if the thief gave every name to dead keys at once, those disks are the only copies.

The operator's folder takes any newer roster under its key, for the sake of restored backups. One `roster publish` would thus have made
the thief's nodes its own, so from that moment it keeps its own in `own.json`.

## Clients

The authority was made with a path length of zero, so the old one cannot certify the new, and no chain satisfies both files. A client that
pins `ca` therefore changes over when it gets the new `network.json`, and trusts the old authority until then. Nothing that a gateway
could send would help, since the thief could send it too. There is no list of revoked certificates, as neither SDK nor any browser would
fetch one from a private authority.

## Checks

Real processes, with the thief working from a backup: all three replicas moved and a shard split off; a last roster that retires every
node; a thief who keeps publishing throughout; a rival rotation; a shard withheld, then recovered from the archive; a kill at 14 steps;
both released networks' folders. 300 random pairs of forked rosters each merge into a well-formed one.

The withheld shard showed that `recover` never told running, empty replicas that they had been replaced, and so waited for them to stop.

## Review

A second reader tried to break it with tests. Most of the gaps came from assuming that a thief runs the shipped commands.

| What broke | Now |
|---|---|
| A restart at term 2^64−1 or index 2^63−1 was honoured. Cuts never go back, so one signed roster would end a shard for good | Certifiers honour a term up to their ceiling, and an index up to 2^40 past the cut |
| A thief `recover`ed a shard of one replica and served it. Rotation took that replica for one that had never served, and shut out the only copy | It is copied first, like the replica of a thief's own shard |
| A certified shard numbered 256 or more, or one that a thief's leader made with no roster entry, was left out of the new roster | The shards come from the certified cut, and only then from rosters |
| Splits that can never happen were kept, and blocked later ones | They are dropped. One that another overtakes blocks nothing |
| A thief who listed the new key under a replica's name made nodes take the operator for that replica | The stand-in roster takes the key away from it |
| Rotating from a backup that had missed a rotation overwrote each `operator.json` with one that could not open the stored roster | The new file carries on from the nodes' |
| The manual has a restored operator copy in a node's roster, which made a thief's nodes its own | `restore` writes `own.json` |
| A running node went back to an earlier `operator.json`, until its first new roster | It refuses a key that it knows to be replaced |
| A node from an older backup took the thief's roster | See below |

Tried, and sound: a thief's restart of three replicas; an archive moved away and back; datagram keys after the change of certificate;
a rotation of an upgraded network at 300 spends a second, with none refused. Tokens, makers and checkers' licences never depend on the
operator's keys. Those three were read, not tested.

### A node that missed the rotation

No message may give a node a new key, but one may safely take the old key away. Three certifiers include an honest one, so if their rosters
list the key as a former one, the node takes no more rosters. A thief who waits at its port would replace those certifiers first, so the
node asks them as it starts, and holds any newer roster until then. Requiring their answers would make every start depend on a quorum.
So it only waits until the outcome is settled, and a node that starts while fewer than three can be reached obeys the old key. The first
version also listened in later gossip. That stalled the eviction of a thief's replicas, which needs them to take the old key's rosters.

## Left as it is

- A thief's split is finished on the operator's machines, not undone, since its entry may already be in the log. Possible splits by the
  hundred would each get replicas.
- A thief who holds every replica of a shard and stops the archive can withhold that shard for good.
- Certifiers do not check a shard's cut. A thief's altered replica, once it leads, can offer one at the last term, and no restart can follow that.
- Clients that pin `ca`, as above.
