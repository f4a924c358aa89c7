# Marks in one term, signing off the loop, and short rounds

A second reading of [a leader's own term](../a-leaders-own-term.md), [checking on doubt](../checking-on-doubt.md), [keys in agents](../keys-in-agents.md) and [rounds of 250 ms](../short-rounds.md). Every break needed a replica that lies, which is outside the fault model. Each was found by reading, and each test failed before its fix.

## What broke

| What happened | Cause | Now |
|---|---|---|
| One lying leader and one wiped seat replaced a marked entry | A seat answers a mark that it has passed without checking its chain. One of *equal* length then took the place of its highest mark. A wiped seat took what three peers showed as highest for its own, and so was the rival's third grant | The highest mark stays. A wiped seat recalls only what three peers have noted themselves, and has not recovered until it does, or notes a mark |
| A learner dropped an entry after it had told five seats that it held their marks. They would have let the only other holder go | Its source had only to claim a log that was as long | It replaces such an entry only if three seats' marks contradict it, or are of a later term |
| An honest replica archived a signature that no mirror would take | The liar sent the cosigner the true entry, and the other follower a spoiled signature. A cut names only a position, and the leaves were the same, so no root was missed | An archiver checks the large entries of every term but the one that it leads, on all cores |
| A dead liar's entry kept its successor's spends waiting until their last round | Followers take a deadline twenty rounds away. A slice stopped at any entry whose deadline implied that the slice's round was certified | It stops only if this replica has verified that round |

The model in `test/model` missed the first, since it had the right rule and the code did not. It has no rival of equal length either. The simulation's theme 124 has one, but wipes no seat.

The archiver's check costs nothing in a steady term. A follower that writes in its leader's place pays what every follower paid before it checked on doubt.

## Is what remains the limit of a lying gateway?

Only in part.

- **A false *accepted*** comes through every gateway, so a client cannot escape it by choosing its own. But an honest gateway ends that spend as *expired* or *unknown*, and a liar can have a true acceptance expire too, by holding up its shard. So checking the word would gain nothing, as the entry says. The entry also said that such a leader loses nothing that it had accepted. That is true of entries, and not of spends.
- **A restart** after a longer rival leaves the shard to `recover`, which gives up accepted spends. That takes no second liar.
- **A retired key is a second liar.** Followers take a former key's grant, since a term can outlast its certifiers. Beside two seats that noted a rival, one such key makes the third (`TestOpenALiarWithARetiredKeyReplacesNoMarkedEntry`). To close that, every shard would have to elect again whenever a seat changes hands, just when the committee is a seat short. By reasoning, five retired keys can also sign a proof of a mark. Both were [closed later](../retired-keys-and-marks.md).

## The eased check

`mark-forgotten` had been changed to pass any grant from a seat with an agent, once that seat had noted a mark of the grant's term. The behaviour is safe: to a candidate, a late grant is one that the network delayed. But the check excused more than that, such as a grant with no mark at all. It now requires every mark that the seat had noted when it asked for the signature, as it does of a key in a file, and still every mark of an earlier term. No seed in 200 had such a grant, so `TestAnAgentExcusesNoMarkThatWasNotedBeforeItWasAsked` shows the difference.

One seed of that theme failed with no faulty agent at all. With a certification of 3 s, its story began before the first round, and counted the spends that a network rightly refuses until then. It now waits for the second round, as the stories of sick checkers and lost sites do. Its faults and its limit are the same.

## What held, by reading

- **Late signatures.** Votes leave in the order in which they were decided, and only after their sync. So a briefing covers any that is still being signed. `Awaited` gives none for a statement that has changed.
- **Warrants.** No reader compares a proof's generation with its own, so a stolen deputy counts for as long as the key that warranted it. That is one seat of five, and [the manual](../../docs/tasks/hardware-keys.md#what-can-go-wrong) counts it as a fault.
- **The pace.** Two liars cannot raise it while five honest seats answer within 250 ms. If one poll lacks an honest answer, they can hold it at a second for 4 s, even where every key is in a file.
- **Deadlines from the newest round.** That round is verified as any other. The last due names the latest deadline however far the leader lags, so no *unspent* comes early.
- **`isUp`** changes nothing at one second. It can only end a hold, and no safety rests on that.
- **`cameBefore`** names only an acceptance that three seats have.

## Not reached

- A learner forgets what it has told the seats if it restarts. A lying source could use the seconds for which they still count that.
- A seat's question to a learner names the highest mark that it has heard of, and not its own.
- A lying leader in a shard of five or seven, or during a split.
- Real processes, and a real module.
