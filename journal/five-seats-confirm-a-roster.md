# Five seats confirm a roster

## The problem

A node that has missed `operator rotate` still has the old key. Before it took a roster it asked the certifiers whether that key stands, and
three had to say so. But a rotation reaches only five, so two honest seats may have missed it too, and one liar made the third. A test on
real processes showed it: a gateway that was cut off with seats 4, 5 and 6 took a thief's archive. One liar is within the fault model.

Of the five that a rotation reaches, two may lie. So four can say that the old key stands, and the count must be five.

## Options

| Option | Result |
|---|---|
| Five seats, and nothing else changed | A review's prototype. Calling off a stalled replacement broke: one seat is shut out and two are down, so four answer |
| Five, but three if the roster changes only certifiers | The review's choice, and its tests passed. A thief and one liar could still give a cut-off node any certifiers that they liked |
| **Five always, and the returning key is the fifth** | Built. The test of the cut-off node now also offers a roster that changes only a certifier |

Cancelling had failed for another reason than the count. A node already asked the certifiers that the *offered* roster lists, so the key that
returns would have answered. But the command gave up when no node took the roster at once, before it had brought that folder back. It now goes
on, the returning certifier starts, and the others take the roster with its answer. That costs nothing: without that key no round is certified anyway.

## Who is counted

The count used to include any certifier of the node's own roster. A thief who had listed certifiers of their own before the rotation could then
confirm themselves for ever. Now only keys that handovers have seated count. The handovers of all answers are pooled, so a certifier that is
behind still counts. Certifiers therefore send their handovers with every comparison of rosters, where they used to only if the rosters differed.

Reading the rule again showed two neighbours, which the review had not named:

- A node whose key is gone still takes a roster that three certifiers hold, for the sake of evictions. Those three were also taken from its own
  roster. They are now seated keys that answer in the same canvass.
- A node that had been handed a key took that key's first roster without asking anyone. If it had slept through a second rotation, a thief needed
  no liar at all. Only a certifier is now excused, as a thief's roster may keep certifiers from hearing each other. It is then one of the two that missed it.

## Splits

A rotation kept a split on the word of one replica of its parent, as that shard might have logged it already. So a lying replica could have the
operator split its shard. Now a replica takes a roster with a new split only once five seats list it, and a rotation keeps what three list.

The operator shows a roster to all nodes at once, so a replica would usually ask before the certifiers had stored it, refuse, and look outdated
for a second. It therefore shows them the new roster itself. Doing that for every roster was rejected: two certifiers would wait for each other,
and a leaving leader would tell the certifiers before it had yielded.

## Cost

- No roster spreads while fewer than five sitting certifiers answer. Those that wait after a full stop do answer. No rounds are made in that state,
  and `recover` needed five already. A command now refuses before it signs, as a leaving node obeys unconfirmed and would stop for nothing.
- The simulation hands its nodes their rosters, so it has no theme for this. Three planted bugs are caught by direct tests.

## What remains

- A thief can still make a cut-off node stop: the certifiers no longer answer a node that is shut out, so it cannot ask.
- Two liars can show a thief's split to a replica, and hide it from the rotation. If one of the three honest seats that list it is down as well, the
  rotation drops a split that may be logged. By reading, that shard then waits until the same split is asked for again. [That is now fixed](bugs/rotation-drops-a-logged-split-or-a-restart.md).
