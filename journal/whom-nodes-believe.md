# Which rounds a node believes

## The problem

Clients had a rule for retired keys ([retired-keys.md](retired-keys.md)). Nodes had none: we had left them on `VerifyVotes`, on the
ground that they tie old rounds to newer ones themselves. They did so only forwards, from the parent, and a forgery follows from its
parent as well as the true round does. A review showed four results with tests, each with two liars or fewer:

| Keys | Result |
|---|---|
| Three retired certifiers' | A restarted gateway took a false handover, and then refused every true round |
| The same | A new replica stored a false round 1, and stopped at the true round 2 on every later start |
| The same | `keelstone move` never finished |
| One long-retired operator's | A routine rotation listed the liar's two replicas, which then ended shard 0 |

Ten places made their own verifier. Nothing updates a node's `network.json`, so most of them began at epoch 0.

## The rule

`internal/consensus/trust` has the rule, and its package comment states it. The options below were weighed on paper; only the chosen
ones were built.

**Knowing the handovers is not enough.** The offline rule, five signers who still sit, passes anything in the newest epoch *known*. For
a node with an old network file that is the very epoch whose keys have retired. Asking three seats for handovers does not help either:
the liar's plain round 1 arrives before their answers, and needs no handover.

| How to know that an epoch may be over | Verdict |
|---|---|
| Believe nothing until five seats have answered, once at each start | A gateway could serve no lookups with three seats down. And the answer ages: a node that is cut off later is as open as before |
| A lease from five seats, renewed every few seconds | Safety would rest on a clock, and every node would poll for ever |
| **Compare the signers with the roster** | Free, and every node has one. A seat's key leaves the roster before it leaves the committee |

**The roster runs ahead of the committee.** The last rounds that a departing key signed are true, and fail that test. Usually the next
round ties them down. If rounds have paused, nothing does, and the nodes that lack them might be needed to resume.

| For those rounds | Verdict |
|---|---|
| Three seats have the same round | Circular: the certifiers doubt it too |
| Allow one departing signer | That is the abandoned round, which two liars and one retired key can complete |
| **Five seats know of no handover, and were asked after the certificate was seen** | The certificate then existed while its signers sat. The question's ID is a hash of the certificate, so it needs no clock and no stored nonce |

This fixes when a key counts as retired: once the next committee has certified a round. Five seats then know the handover, so no five can deny it.

**A fresh handover cannot wait for three seats,** as the seats have to learn it from somebody. It passes by five sitting signers if it
leads to the roster's committee. The departing key is shut out before it could sign, so that is the usual case, and costs no message.

**A long finished epoch.** Fetching backwards from the handover would need the whole epoch in memory or in a second file before its first
round could be stored. So whoever serves a batch adds a history path from its last round, if that would not be believed alone, and the rest
follow by their parents' hashes. The path needs no stored hashes, only one round for each level of the history tree. The same function
therefore makes it from a replica's history, a certifier's recent rounds and the archive.

## A former operator key

The rotation's survey merged every roster that any former key had signed. Refusing all but the last key would not do: that is the one
most likely to be stolen, and a node that missed a rotation has an older one. Requiring three equal rosters would lose what is in force
when a thief has given each certifier a different one. So each entry, split, restart and archive place needs three certifiers by itself.
Three things are kept on less:

- Keys, as former ones. They can do nothing, and a certifier may have stored a claim under one.
- A split that a replica of its parent holds, since it may be in that log. A lying leader can split its shard with no roster anyway.
- A name that three list under different keys, as a replica that nobody runs. Otherwise the numbers have a gap and no roster can be signed.

## Checks

The simulation could not have found any of this. It replaced only the two suspects' seats, so its liars never held five keys of one
epoch, and nobody lied to a gateway. Theme 19 replaces honest seats one after another, about ten in a run. Its two liars vote as they
should, get each key once it has retired, and tell forks of the past to certifiers, replicas and a gateway that restarts every 3 s. A
checker hears of rounds only from its own certifier, and the sequencer only from its replica.

Its first 150 seeds pass, with 1,550 replacements and 2,674 forks. Each part of the rule was then taken out by itself:

| Planted bug | First seed that fails |
|---|---|
| A finished epoch's round is believed by its votes | 19000000004 |
| The roster is ignored | 19000000001 |
| Two seats' word gives a handover | 19000000001 |
| Two seats confirm that an epoch goes on | 19000000003 |
| A history path is not checked | 19000000009 |
| A gateway, a replica or a certifier believes votes alone | 19000000001, for each |

A run has about a hundred rounds, so one message holds them all and no true path is needed. A direct test crosses an epoch of 384.

We first assumed that a certifier has only its last 64 rounds, which would always reach one that stands alone. It has 4,096 and serves
64 at a time, so its answers need a path too.

[review-of-whom-nodes-believe.md](reviews/whom-nodes-believe.md) has what a review then found and changed.

## Left as it is

- A node whose roster is as old as its network file takes retired keys for present seats, until an honest peer gives it the roster. A
  gateway or a certifier then drops a false round that the true handovers rule out. A replica that has stored one must be wiped, and so
  must the data of any node that took a false handover from three such keys. Nothing in its folder could tell it otherwise.
- A mirror has no roster and no seats to ask, so it trusts the newest committee of its network file, as a client does. An archive that
  stops short of a handover in that file gives up only the rounds that five sitting keys signed, and their ancestors.
- The simulation's liars do not complete abandoned rounds. `TestADepartingSeatsLastRoundNeedsFiveLaterAnswers` has that case.
