# Marks that bind entries, and forgotten answers

A model read [marks that bind the entries](../marks-bind-the-entries.md), [forgotten answers](../forgotten-answers.md) and [the repair of that proof](forgotten-keys-and-revocations.md), having written none of them.

## A mark that every log replaced

**The problem.** A mark reaches one seat. Its follower goes back to an old disk, and a new leader replaces the entry in every log. Seats that restart before that leader's first mark take the old one from their peer. Followers then wanted a mark that no log held, so the shard needed `recover`. The reading found two more faults of the same cause:

- Two liars could show that mark, and use up the two grants that a candidate may lack. One honest seat with the mark then stopped every election.
- A candidate that gave up dropped the entries of later terms, on the word of grants that were older than those terms. It could drop one that it had acknowledged. The test calls that step directly, as it needs a rival to win within one tick.

**The rule.** A replica that stores an entry while its log holds three of its leader's marks sets a bit in that record's header: the entry is *vouched for*. The log before it then has all that earlier terms marked. So if the last entry is vouched for, a mark of an earlier term that the log lacks was never accepted, and its grant counts as held. The follower then keeps its entries up to the end of that mark's term, as it would up to the mark.

Within the fault model no safety rests on links, so the bit can only cost safety beside a lying replica.

| Option | Why not |
|---|---|
| Let any later term's entry pass a mark | A follower stores entries unchecked on its way to a mark. A liar gets a mark noted by one seat, forges entries of that term, and claims again without that seat. `TestALeaderCannotForgeWhatAnEarlierTermMarked` has that story |
| Put the mandate in each term's first entry | Every reader of entries would have to skip it, and its keys retire |
| Choose the five grants better, and guard the giving up | Built first. It closed only the two lesser faults, which the bit closes too |

**What remains.** A log whose last entry an earlier release stored has no such bit, nor has one whose last header is lost. `giveWayToMark` stays for those, and for logs with forged entries. By reasoning, a follower that has neither the mark nor a later entry refuses such a leader until the next election or copy of a tree.

## A header that the note of the last sync stands in for

If both copies of the last record's header have wrong bytes, the file `synced` supplies it. That note had no links, so the record was read as one of version 1: without its link, and with its data 128 bytes too early. A lone replica was never elected again, and reported no trouble. The note now has the links. Older notes are read as before.

## A slow committee changed a leader

`TestASlowCommitteeChangesNoLeader` failed on 3 of 16 seeds of its world. **The wrong guess** was that marks now wait for an exact acknowledgement. In the seed that was traced, the stage that was behind was the slices, and never the log. Both shards were late for one cause, one caught up first, and the other's leader was blamed 0.6 s after it heard of that. Lateness that other shards shared now gets the 4 s in which a surge's backlog may drain, and all 16 pass. The cost: a leader that sickens while most shards are late, and whose delays do not show it, keeps the lead up to 4 s longer.

## Cleared, by reading

- **`dropAfter`.** Honest replicas differ in a link only at a cut that one has copied, and that is certified. A lying seat with a former key can give a candidate a false link for its cut. A follower may then drop entries up to that cut, and has to copy a tree.
- **`giveWayToMark`.** Five grants include an honest seat that noted each accepted mark of an earlier term.
- **Earlier releases' marks.** Their file grows in `OpenCellOrReset`, and their signatures verify under the old tag.
- **The proof of forgotten answers,** with its new fifth step. An answer that comes out of order only makes a vector's entry look newer, which voids answers and adds none.
- **Liars and a wiped seat.** Beside four honest peers, two liars keep it out by silence alone, until the operator's word. That is the price of needing five peers. They cannot make an honest peer's answer void. A peer's claim is not verified before it is kept as a rival, so one liar can make the seat refuse the one term that is unmarked at the time. It can also make the seat count anew once for each new roster.

## Tests that were changed

| Test | Ruling |
|---|---|
| `TestTheSixthReleasesTailIsRead`, removed | Right. A tail is never stored, and the upgrade stops every node |
| Three wiped seats, a wiped seat beside two dead ones, and theme 76's even seeds | They ask for less uptime, as the design now does. Each requires the pause, and rounds after it |
| `TestAWipedSeatHeedsNoReplicaUntilFiveIntactPeersHaveAnswered` | Stricter: four peers never do |
| `TestThreePeersVouchForAFormerKey` | Right. Three peers must now show the same mark |
| Theme 91 excuses its victim's reports of damage | Wider than a wrong root, but only for that replica. The checks of accepted spends and of proofs still apply |
