# Letting a client stop a network that has gone back

## The problem

If every disk and the archive go back to round M, no node can know that round N was ever certified: it reads the same bytes as after a power cut at M. Four scripts showed a double spend that way. But somebody outside does know. Every client that got a proof after M holds a checkpoint with five signatures. This entry is about what the servers do with one.

## The design

`Witness` takes a checkpoint. The gateway handles three cases:

| The round is | The gateway | The certifiers |
|---|---|---|
| On its chain | Answers at once. It compares headers, and checks no signature | Hear nothing |
| Later than its newest | Checks the votes, and shows it four times a second until it has that round | Vote for nothing below it |
| Another header for a round that it has | Shows both | Stop for good, as for any fork |

A certifier checks the votes again, against the committee in office, as gateways may lie.

## Options

| Option | Verdict |
|---|---|
| Put the round in the gateway's list of doubted rounds, which already asks replicas for it | That list has four places, and each entry costs a broadcast to every replica each second. Anyone could fill it with true, old rounds. Those now cost one bounded fetch, as `GetRound` does, and take no place |
| Keep every witnessed round | Only the latest matters: it stops all that an earlier one would. One slot, which a fork outranks, cannot be crowded, since only the committee can make something better |
| Show it once | A restored network's certifiers are waiting for their peers just when the first terminals connect, and cannot yet judge. So the gateway repeats it, and a certifier keeps each gateway's last one and judges it before its first vote |
| Keep it in the certifier's memory, like a later round from a peer | A peer has its round on disk, and shows it again. A client may be gone. Operators who see a stalled network restart it, which would have set it going. A planted bug confirms that |
| Store it at once | In a sound network a certifier is often a round behind some client for a few milliseconds. It is stored after one second, so a sound network pays no sync |
| One ration of checks for all callers | Strangers could use it up. Callers with a token have their own, 200 a second, beside each caller's rate |

## What it cannot do

- A client that connects late finds a fork, and stops the network after the harm.
- A round of a later epoch cannot be checked by a network that went back before the handover. The client sends the handover instead, which the old committee signed. The existing test for "signed by the committee in office" refused a handover that the roster does not expect, which is exactly this case, so forks across a replacement went unseen. `Judge.Sitting` now asks only whether the signers sit.
- An operator who knowingly restores an old backup is stopped too. That is intended: the spends since are lost, and five certifiers must accept it by changing the committee.
