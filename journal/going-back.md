# Going back in time

## The problem

On 117731d a state was certified twice in two ways. Every node's folder was put back from a `cp -a`, while the archive had the later
rounds. Or every `data/` was emptied with `rm -rf data/*`, which leaves a `.keep`: the node took any file at all for intact data.
[Vouchers](restored-nodes.md) guarded only data that was known to be old, and nothing ever asked the archive or a gateway.

The second is a plain bug: a node now looks for its role's own file. The first has no complete answer. A quorum on snapshots of whole
disks, with every holder of a later round out of reach, is in the very state of a quorum after a power cut, which must resume. So the
design is about whom to wait for, and for how long.

## Who is asked, and when

All of these were argued, and only the chosen forms were built.

| Option | Why, or why not |
|---|---|
| Replicas compare themselves with the archive | Passes the failing test. Does nothing for a network whose only holder is a node |
| Holders announce their round, and nobody waits | The quorum is faster than a holder that starts a second later. Kept, but only for holders that come after the wait |
| Certifiers start, and hold back their votes | They would grant terms meanwhile. Two old replicas could then elect one of themselves, and overwrite the log of the third, which is the holder |
| Certifiers wait until a replica has read the archive | With every replica lost, they would never start, and `recover` needs them. So replicas wait for the archive, and certifiers do not |
| Nobody starts until all have answered or a while has passed | Chosen. It is the vouchers' poll, sent to more nodes by every start |

A start in a running network must stay quick, so it ends at once on three certifiers, or most of shard 0, that have seen a round since
their own start. That is a fact in memory, which no disk brings back. It costs one round trip.

The while is a quarter of the time since the newest round, from 5 s to 2 minutes, counted from when five certifiers have answered. A
fixed 5 s is too short for machines that are booted by hand, and 2 minutes too long after a blink of the power. Old disks always look
like a long stop. Neither bound is measured.

The archive gets no time limit. It is the one holder that is meant to lie outside the snapshots, and an unmounted share or missing
credentials are likely just when machines have been rebuilt. The price: a network that stops entirely while its archive is down stays
stopped until the archive is back, or its operator says otherwise.

The poll could not replace the marks. With no holder anywhere, `restored` and `has-run` are all that stops a restored or wiped network.

## Can a folder know that it is a copy?

A copy of its files can: no copying tool can set an inode's number or its time of change. The number alone would not do, as a file
system reuses it after `rm -rf`. A snapshot of the disk keeps both, and nothing portable tells it apart.

A copy is usually innocent, since folders are meant to be moved. Treating it as restored would have made every moved network wait for
its operator. So a copy only loses the time limit: it waits for vouchers, or for every node. A `chown -R` makes a false copy, which
costs the same wait.

## A holder that comes late

A certifier takes a later round from anyone, and votes for nothing below it. If the network has already passed that number, the holder
must find the rival: it looks its round up in the replicas' histories whenever its next round does not name it. Two certificates that
cannot be on one chain then stop each certifier, and are stored.

Only the committee in office counts, or retired keys could stop a sound network. A certifier that had missed a handover could still be
stopped by them, so its evidence lapses when it learns of one.

## The way forward

`recover` refused a committee that was behind the archive. Now the committee learns the archive's round, and `recover` is the usual
one, but for one thing: no ballot could start, because a base needed a prepare certificate, and those were lost with the disks. A
commit certificate now serves as the base of a ballot's first header. It may not serve anywhere else: a round that is certified as an
ancestor was not prepared in that ballot, and a certifier that skipped its tip to it could vote for a rival of its child.

## What the tests found

The main simulation's checks assume that five seats never forget, so this has a small one of its own, with the real certifiers, replicas
and sequencer, and idle rounds. With 30 seeds it failed twice:

| Seed | What happened | Fix |
|---|---|---|
| 7 | The rounds stopped for a late holder, and no node said why. Only a replica that had never been ready compared itself with the committee | All do |
| 25 | The operator waived the archive, and it came back. The forked network added its own rounds to the end before a replica had read that, so the newest round agreed | The replica also looks up the fourth round after its own |

Then 150 seeds of each of its three stories passed. Each of four planted bugs fails it within ten seeds: waiting for no node, not
waiting for the archive, a gateway that forgets its round, and a fork that stops nobody. So each of those rules is needed by itself.

On real processes, a late holder stopped on a rival round without a word to the gate: replicas had meanwhile learned to take rounds
from a certifier's `Recent`, which the gate did not look into. Any new message that carries rounds to a replica belongs in `roundsIn`.

I first let certifiers send `RoundsRequest`, which an older test forbids, as a liar could take all of a replica's reads. They have a
message of their own, which is answered ten times a second at most.

The vouchers' rule had a hole too, found by reading: two honest peers that had missed a handover counted as backing the liars' forged
one. Now two answers that disagree on the committees both count for nothing, until three certifiers refute one.

## Left open

- The operator's folder holds no rounds, and is no running process, so it is not asked. Nor are clients or mirrors.
- A holder that has only the last round stops the network, but cannot bring it back: the rounds between are gone. That is the window of
  loss, and the states in them stay safe.
- Another replica's leaves in the archive prove nothing without their round, so only its rounds are read.

[The review](reviews/going-back.md) later replaced the time of change, `roundsIn`, and the rule by which vouchers alone could show a round.
