# Who may choose a cut

## The problem

Certifiers checked a round's roots, and took its cut on trust. A cut never goes back. So whoever got index 2^63 certified for a shard
had ended it: no log reaches that far, and no restart fits above it. An offer with no leaves needs no attestations, so that was cheap.

We had met this twice, and mended only the case in hand ([review-of-attestations.md](reviews/attestations.md),
[review-of-restarts-and-checkers.md](reviews/restarts-and-checkers.md)). A relay then counted "from a replica of one end's shard".
One end is always shard 0, so any follower there could offer in any shard's name, as a test showed. Reading found the rest of the kind:

| Who | Could |
|---|---|
| The sequencer | Give any shard any position, or take a slice's roots without its cut. Replicas then never reach the certified root |
| Any replica | Use up its own shard's terms or indexes |
| Either | Split off subtrees to a shard that no roster lists, or start a new shard at the last index |
| A follower | Invent an agenda in the sequencer's name, which outranked every true one |

## Options

The first three were rejected on paper, and not built.

| Option | Why not, or why |
|---|---|
| A voter checks the cut against the marks that it holds | Five seats have noted a mark, but two of them may be liars who then do not vote. The two honest voters that lack it must wait, or refuse |
| The Prepare carries the shard's signed mark | No wait. But any cut *below* the mark passes, with any roots, so a sequencer could still skip spends or stop the shard. It says nothing of splits |
| The cut goes into the attested fact | A slice with no leaves would need attestations, a round trip more. Shard 0's cut moves in every round, for the sequencer's records |
| **A replica signs the whole move**: round, parent, cut, split, and the roots before and after | Chosen. An honest replica offers only marked entries, so this implies the check against marks |

A liar signs its own moves, as it does its own marks. Taking only the *leader's* signature would gain nothing, as certifiers grant a
higher term to any replica that asks. So there are bounds too, whoever signs:

- **The index** rises by at most 65,536 a round, which is the most that a slice could already span.
- **The term** is at most the header's date in milliseconds. Our first thought was the voter's clock, as for claims. But the sequencer must
  be able to tell what the voters will say, or one liar's offer, at exactly its clock, fails every attempt of the whole network. The
  parent's date does not work either: after a claim at the ceiling, a sole shard could never make the round that moves the date on.
  A limit on each step leaves terms above the clock, where no replica can claim one.
- **A split** must be in the roster, and its new shard starts at position zero.
- **A restart** needs no signature, but must be the roster's, and keep the roots.

Relays needed no new rule for offers: a carried offer counts as the carrier's own, and its signature does the rest. Signing each relay
would have had the sequencer verify every duplicate. An agenda has no such content, so the sequencer now signs it.

## Cost

No message or round trip is added. A leader signs each offer, and the sequencer checks one signature more than its five.
`BenchmarkCheckMoves`, with 128 shards that all move, took 0.31 to 0.46 ms a vote on a busy machine. Its replicas share one key, which
may flatter it. We did not measure a whole network.

A voter now needs a roster that has the signer's key and the split. One that is behind refuses until gossip reaches it. An offer signed
just before its replica is moved can cost one attempt.

## What is left

A lying replica can still sign a cut that its own shard's log does not bear out. That stops the shard until it is recovered, and loses
spends that were only accepted. A certifier cannot see a log, and a second replica's signature would add a wait to every round.
`TestARestartFollowsTheFurthestCutThatALiarCanHaveCertified` shows that the restart then works. It failed at first, through its own
fault: it made up a certificate that no certifier had locked, so no ballot found a base.

The simulation's rogue sequencer now forges cuts in theme 12. It signs the moves of its forged roots too, or the new check would
have hidden the planted bugs in attestations.
Five bugs planted in these checks were each found within 23 seeds of that theme. With the checks, 1,400 seeds passed: 200 ordinary ones, and
200 each of themes 1, 2, 7, 8, 12 and 13.
