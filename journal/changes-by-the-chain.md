# The operator's changes, by the chain

[The chain of rosters](certified-rosters.md) lets the seats choose each roster. This is what that did to the operator's commands.

**The problem.** A command used to make its roster the folder's, and then show it around. Nothing said when it had taken effect, or that a rival never would. So the folder kept what it needed to take a roster back, skipped versions that a silent node might hold, and let the first certifier settle races. A rotation had to ask every node which roster it was left with, and believe what three seats bore out.

**The rule now.** The folder's roster is always one whose entry counts. A change waits in `pending` until the seats have chosen it or another, and nothing is done on its account before that. No node retires, and no network file changes.

| Before | Now |
|---|---|
| The first certifier settled a race | The loser sees a rival count, and exits having changed nothing |
| A stale change was taken back by skipping its version | If no seat was sent it, it is forgotten. Otherwise a roster that changes nothing is raced against it, and either outcome is carried out |
| A rotation gathered rosters, and corroborated them | One entry ends the old key, and names its last roster |
| A thief's replicas were sent rosters under the old key | They follow the chain, so the old key is no longer kept |
| Calling off a split waited for the sequencer's record to name the roster | It waits for the rounds in flight once the entry counts |

The chain keeps no old rosters. So a command that finds a later one tells by its nodes' keys whether its own was chosen. A change with no nodes is simply planned again, and finds that it is done.

## Changes that wait for people

A roster that gives a seat a new key or machine needs five approvals, which may take days. We considered three ways to hold it.

| | Why not, or why |
|---|---|
| One roster, which waits | A lost site's replicas and gateways would wait for the certifiers' operators too, and so would every later change |
| Call it off when another change comes | A moved seat would get a new instance, which voids its approvals and the folder that was copied to its machine |
| **Leave such certifiers out of each roster, and propose them again after it** | Chosen. A draft starts from the roster with them, so the plans did not change |

The seats store the proposal, so the operator's key can go back offline. A certifier that runs keeps its folder until it is shut out. One that has stopped gives way at once, so that its successor can be started and approved in either order.

Two things were wrong at first. The command printed its next steps before an approved replacement had counted, so someone who then copied in the new key overwrote the old one in a running node's folder. It now sees an approved proposal through first. And a successor that waited took the next change's entry for its own removal.

## The vacant seat

Two silent certifiers used to stop the rounds from the moment that `certifier replace` was given until the handover, which includes the wait for approvals. Now the old key serves until five *other* seats choose its removal. With two silent, there are only four, so nothing changes and the rounds go on.

A window remains, from that entry to the newcomer's admission. If two seats fail in it, or two liars vote for the removal and then fall silent, four are left. It cannot be closed in this design:

- The rounds need five keys of the sitting committee, so one of them would have to be the old key. But a seat that installs a removal stops answering that key, which is what makes a removal mean anything.
- The newcomer cannot stand in. It needs five others' briefings, and its key sits only after a handover that five sitting keys certify.
- To keep the old key until the handover, the chain would have to wait for the rounds. It is separate so that it moves when they are paused.

Even with the old key kept, the newcomer starts with no promises, and two silent seats beside a wiped one pause the rounds by design. The window is as long as it takes to start the newcomer.

## A rotation

`own.json` stays. The chain says what the last roster was, but not who asked for it, and a thief's roster counts like any other. The new key's first roster need not be a successor of it, since a thief can sign one that nothing may follow.

A retired key used to get its name back if its node answered under the new key, and then only after a question. A removed node now holds no port, so it cannot answer. We tried to keep the test by catching the node in the moment before it learns of its removal, and dropped that as a race. On many machines the command now always asks.

## The old backup's archive

A folder from before `archive set` learned of the move only when it next surveyed, so it took that round for the one at which the old place was left, and `recover` asked for a place long gone. The chain does not help, as entries have no rounds. The roster now says since which round it has its archive.

## In the simulation

Every seed's rosters now go through real seats, from entry 0. A fault still sets the roster that the operator wants, and a publisher asks for each version in turn, so no older theme had to change. "Has missed the roster" now means that the node installs no later version. Any two nodes that install different entries at one height fail the run.
