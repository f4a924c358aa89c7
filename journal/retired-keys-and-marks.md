# A retired key bears out no mark

**The problem.** A term can outlast the certifiers that granted it, so followers took a former key's grant, and seats and followers took its note in a proof. A retired key may be in anyone's hands. With one, a lying replica could show three grants that named a rival of a marked entry, and so [replace it](reviews/marks-and-signers.md#is-what-remains-the-limit-of-a-lying-gateway). With three it could forge a proof beside the two seats that had noted the rival. By reasoning two are enough, if it moves one seat at a time between the branches.

The cure was thought to be an election in every shard whenever a seat changes hands. But old grants and old proofs are seldom needed, so an election can wait until one is.

## The rules

| Who | Rule |
|---|---|
| A follower | Counts only present keys' grants among the three whose marks it must hold. Former keys still show who owns a term |
| | Needs no grants once it has vouched for an entry of the term. So a replacement changes nothing for one that keeps up |
| A follower or a seat | Counts only present keys' notes in a proof. The leader already renewed its proof in each generation |
| A leader | Steps down if a follower says that it cannot go on, and a grant is retired |
| | Steps down if five seats answer, and its proof has needed a retired key for a second or two. A seat that cannot skip now answers *heard*, where it was silent |

The first three only take less on trust, so they cannot lose an entry. The last two keep the shard going. The last needs a seat that is far behind, beside a vacant one and a dead one. A leader that too few seats answer stays, so that it can refuse spends.

A replica whose roster is older than its rounds took the committee's keys as former ones. It now takes them as the present ones, which they are, unless that seat has forgotten keys.

## Options

| Option | Why not |
|---|---|
| Elect again at each replacement | It pauses every shard just when the committee is a seat short |
| A former key counts in the generations in which it sat | Rosters do not record those. A liar could also gather four grants, and wait for the fifth key to retire |
| Three present keys in a proof | Two retired keys can then move seats between two branches |
| Four present keys in a proof | It is safe, as any two fours meet. But it needs the same rule for the leader once two seats change |
| End the term once three grants are retired | Two liars' grants and one retired one can strand a follower too |

## What remains

A lying replica and a *sitting* liar's grant can still replace a marked entry. So can a retired key at a follower whose roster and rounds both still have it as the present one.

## Evidence

`shardlog/retired_keys_test.go` plays both attacks, and each reason to step down or stay. `test/planted/retired_keys.go` takes each rule away. `test/model` finds the loss if a retired key's grant counts, but has neither forged proofs nor the reasons to step down. A [second reading](reviews/retired-keys-and-the-losses.md) found two ways to stop a shard, and added the simulation's themes 133 and 134.
