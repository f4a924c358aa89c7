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

The price is one file to copy to each node, even when nothing was stolen. A node that is restored from an older backup obeys the old key
until it gets that file.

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

## Left as it is

- A thief's split is finished on the operator's machines, not undone, since its entry may already be in the log. Forged splits by the
  hundred would each get replicas, and an impossible one would block later splits.
- A thief who holds every replica of a shard and stops the archive can withhold that shard for good.
