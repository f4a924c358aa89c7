# A roster forgets old keys

## The problem

The roster kept every key that a name had ever had, and allowed 64. On real processes the 65th `move` of one replica failed, as did `replace`. `recover` then refused the whole shard, and a rotation did not help. Monthly rebuilds get there in five years.

## What a former key is for

[It gives no authority](former-keys-and-terms.md): a claim, mark or ballot counts on one seat's word only if a present key signed it, and otherwise once three seats vouch for it. So checking a former key's signature only filters out what liars with no such key make up. But if a true mark fails that filter, candidates ignore every grant that carries it, and `recover` plans below it. Both stop the shard for good.

## Options

| Option | Why not |
|---|---|
| A higher limit | It only moves the day, and the roster has a size limit too |
| Keep the last few, and change nothing else | The last mark's key is among them unless the shard is down while its name changes hands. That is just what repeated recoveries do. Planted as a bug, it stops the simulation's theme 107 |
| Drop a key once the seats show a later mark | Keys still pile up while a shard is down, and the operator must believe seats that may lie. A thief with the operator's key could still fill a name |
| Never check a former key's signature | The simplest, and safe within the fault model. But every network would lose the filter, and `check` its test of stored marks |
| **Keep the last 8, count the rest, and skip the filter for a name that has forgotten any** | Chosen |

With 8, a name takes under 1 KB for ever, so the largest roster fits its 2 MiB. A roster with 64 former keys opens as it is, and the name's next change trims it.

`Verify` still fails for such a signature, with an error of its own that a caller must choose to pass. [A review](reviews/forgotten-keys-and-revocations.md) found three places where one seat's word did count, and closed them.

A certifier's former keys do count, towards a leader's mandate, so they are never presumed. A leader whose grants no longer verify already stands down and is elected again.

## What else leaned on the full list

| Use | Now |
|---|---|
| A node refuses a roster from another copy of the operator's folder, which lacks a key that it knows | It lets only as many keys go as the count has risen by. A fork of up to 8 changes of one name still shows |
| A retired committee key cannot be given a seat again | `certifier replace` checks the handovers |
| A rotation takes an unknown key with a local folder for the operator's own later change | It passes over entries from before the keys that it lists |
| A rotation kept 48 keys of each name, and silently dropped the rest | It notes that some are forgotten. Before, a thief could mark with a key and then bury it under 48 more |
| A retired node that is started again is told to stop | After 8 more changes of its name it is only refused, and must be stopped by hand |

## Other counts

| Count | Finding |
|---|---|
| Ports | Each change took the two above the highest, and failed for good at 65,535. That is 29,000 moves from the default, and under 50 for a local network that began near the top. Free ports from 7,400 are now used again, and a rotation's rule against a thief's high ports is gone |
| Instances, versions, terms and a restart's index | 64 bits, or bounded by the clock |
| Former archives and programs | No limit |
| The operator's former keys | `operator.json` keeps all, and the roster the newest 64. No command fails |
| Epochs | A message's list has at most 2,048 items, so that many handovers cannot be sent at once. Replacing every certifier each year takes 290 years to get there |
| Removed gateways and checkers | Each keeps its entry, of 2,048 in all. That bounds adding nodes, and no repair: `replace` keeps a node's number. Reusing a checker's number would pass its approval to another machine, so that was left |

## Checks

In the simulation's theme 107, a leader's name changes hands nine times at once, and liars forge under the forgotten key. 200 seeds passed, and the first stalls if a forgotten key's mark is passed over.

To test that the filter is no part of safety, it was switched off for every name. 100 seeds each of themes 7 (replays), 13 (restarts), 49 (restored seats) and 107 passed.
