# A desired state, and commands that only watch

**The problem.** `move` shut a healthy replica out before its successor existed, so every interruption was dangerous. That bred rules. A change lay in `pending` with the *grounds* of its plan, a mark that it had been sent, and its folders. Each later command had to publish it, race it, or call it off. A review counted 85 bugs in the roster and the operator's changes, more than in any other part.

**The design.** The operator signs what is to be. The seats take steps towards it, each a request of [the chain](certified-rosters.md) that nobody signs. A pure function says which step is next. What each seat must see for itself before it agrees is in [the entry on repair](unattended-repair.md).

## A roster with no signature

| How a step's roster could count | Why not, or why |
|---|---|
| The signed roster, and a list of steps in the entry | Every node applies the list, which grows until the operator signs again. A hundred repairs with the key away would carry all hundred |
| An online key signs it | That key is then the operator's, in all but name |
| **Each seat derives it, and the entry names its hash** | Chosen. A node already trusted the entry's hash, and not the signature, so following a chain did not change at all |

It costs one thing: `roster.json` alone no longer proves such a roster.

A step names the hash of the roster, and not of the entry. Both are unique, but the first outlasts an admission, so a liar who rejoins cannot outdate steps.

## What steps broke

**A request that waits for approvals.** It names the roster that it replaces, and may wait for days with the key away. The first repair would have voided it, and a lost site needs both at once. So such a request says that it changes only certifiers, and the seats merge those into whatever the steps have left. At first they merged only if a step had come between. Then the operator's folder could not tell its own approved request, followed by a step, from a thief's roster. Now they always merge. The waiting certifier's ports are reserved, or a repair onto the same new machine could take them.

**Whose roster is it?** The folder took any roster that it had not signed for a possible thief's, and a rotation undoes those. It would have undone each repair. A count of steps was not enough: a drain's first step can count before the command has seen its own roster do so, and a rival has the same version. So a derived roster carries the hash of the last one that was signed whole, and a signed one may not have that field. If a thief has signed in between, a replica on the operator's machine proves nothing, as only a step checks an offer. A rotation then asks that machine whether it runs it.

## One change at a time deadlocked

The first rule let a planned change wait for any other learner of its shard. A test of 200 random wishes and deaths stopped at seed 6. One replica was moving, and the machine of another died while it was being drained. The move waited for the dead one's place, as the shard had no majority without it. That place was *planned*, so it waited for the move. The pure rule cannot see silence. So it now bounds only unplanned learners, and the planner, which can see it, makes the rest wait their turn.

The first planner also left a shard without its majority to people. But a second death during a copy then left a complete learner idle and the shard down. The seats' marks already refuse a promotion that would lose a spend, so the planner need not.

## One path for copied folders

A machine that has not joined can offer no key. We considered keeping the old `move` for those. Instead the operator's roster lists the learner itself, with a key that was made for its folder, and the seats promote it like any other. No step may drop such a learner, since its folder may take days to arrive.

Its folder wants the name of the replica that it succeeds. On one machine that is taken, and a running node opens its files by path.

| | |
|---|---|
| Move at once on one machine | That is where everyone tries it first, and would see a replica short |
| The command stops it, and renames the folder | A node that was started by hand would stay down, after whichever command came next |
| **It runs under either name, and the two take turns** | Chosen. `keelstone up` renames it, at the price of one more restart |

## What is left of `pending`

No command publishes another's roster, so the grounds, the mark and the racing are gone. Any command brings the folders into line with the roster. What stays is a *receipt*, for two things that no roster shows: that this folder asked for it, and that `split --shard 0` has had its effect already. We had hoped to delete those too. But those words name no end state, and a split cannot be undone.

So the package did not shrink, though the review had guessed 300 lines fewer. Its rules are fewer, and none of them decides whether a node is shut out.

## What still goes at once

`replace` gives a lost replica's name away in its first roster, if the successor gets a folder. There is no copy to keep, and the old key may be in other hands. `move --at-once` does the same for a replica that runs. Both still hold the folder back until most old replicas have the roster. A machine that has joined cannot be held back, so there `replace` uses a learner.

`split` was a desired state already, as the roster queues splits.

## Two known failures stay

[A moved folder](bugs/moved-folder-waits-for-its-archive.md) is no matter of planning. `recover` could have learners read the archive before it gives the old replicas up, but a learner copies from its peers, and a lost shard has none.

## Checks

Theme 127 has an operator who drains, moves, grows and calls off about once a second, beside cuts and crashes, while anyone asks for any step. Its own check of each step's layout does not use the product's rules.
