# Forgotten keys, and revocations

A model read [forgetting old keys](../forgetting-former-keys.md) and [revoking keys](../revoking-keys.md) against the guarantees, having written neither.

## Forgotten keys

**The suspicion** was that a seat which catches up would take an invented mark from one peer, since any signature verified for a name that had forgotten keys. That was wrong. One peer's word already needed a present key (`TestTwoPeersCannotPassOffAForgottenKey`). And the fault model gives liars every retired key, so forgetting gave them nothing that it does not allow.

**The fault was the opposite one, and older.** [The proof that no forgotten answer counts](../forgotten-answers.md) has a wiped seat take a mark from one honest peer. After a move it does not.

| Found | Harm | Now |
|---|---|---|
| A wiped seat passed over a former key's mark that one peer showed, and counted that peer among its five | **An accepted spend was lost,** beside two liars | A peer counts only if all that it shows is taken. That also covers a key that the seat's roster does not have yet |
| It took the mark, and dropped it when the roster moved its signer | The same | It goes back into doubt, and counts anew |
| It had granted a term, took a rival's claim to that term from its peers, and granted that too | Two mandates for one term | It grants neither, and is not intact until a mark or a later term settles it |
| It stored the third highest of its peers' marks, which may be a liar's own | No log holds that mark's link, and the seat passes it on as an honest witness | It stores a mark that three peers show alike. Terms of claims still go by the third highest |
| One seat's unverifiable term led a second `recover`, or a sequencer that needed that seat, up to the clock | A liar needed no key to make a shard depend on clocks | Such a term counts only if elections could have led to it |
| One seat could say that a restart was outdated, and a slow search for leaves used up the time before that is believed | `recover` gave up, and asked to be run again | The search's time does not count |

`Verify` now fails for a signature that fits no listed key. `roster.Forged` says whether the failure is certain, so a caller that does not ask is safe.

### Options for the lost mark

| Option | Why not |
|---|---|
| Take a former key's mark on one peer's word | One liar with that key stops the shard |
| Have the seats sign their notes | They would sign each mark, and their keys retire too |
| Serve the other shards, and doubt only that one | It needs a count of peers for each shard. The five peers that answered can serve every shard without this seat |
| **Count no peer whose records are not all taken** | Chosen. Suspensions already work so |

The cost: a wiped seat waits while two of its six peers are ahead under a former key. That ends when the shard's next leader marks, or it is recovered. Two liars can make it wait, as they can by silence.

**What remains.** A liar can still make `recover` give up after two silences in which it got no restart certified for another reason. That looks just like an honest seat with a later mark beside two liars that withhold their votes. And a seat whose roster shows a former key as present believes that key's holder until it gets the next roster.

### Evidence

| Check | Before | After |
|---|---|---|
| `TestAnAcceptedEntryOutlastsAWipedSeatAndItsLeadersMove`: moved before the wipe, after it, or nine times | The entry is overwritten in all three | Passes |
| The simulation's theme 108 | With either rule taken out, its second seed loses an accepted spend | No seed fails |

The other four are shown by unit tests, and each has a planted bug. None was tried on real processes.

`TestThreePeersVouchForAFormerKey` had three peers show three different marks, and wanted the lowest stored. That is the fourth fault, so it now has three show the same, beside two higher ones.

### Cleared

| Tried | Result |
|---|---|
| 66 moves of one replica, on real processes | All work |
| 20 moves, a rotation and another move, on a network whose ports begin at 65,480 | All work, one with a port that was handed out again. `check` finds a certifier intact |
| A folder with a forgotten key is started, with a later roster | It stops, and says that it is retired |
| The roster's 2,048 entries | By reading, `move`, `replace`, `recover` and `certifier replace` keep a node's name, and add none. Only adding a gateway or checker does. Adding one and removing another each day would fill it in about five years, and each week in 38. A full roster then refuses `split` and `grow` too |

## Revocations

**Found.** A withdrawal in a spare folder ended a key that only the running folder knew by the order of their clocks. With a slow clock in the spare, that key went on counting, and nothing said so. With right clocks it could be approved again. Now a withdrawal that is news to a folder revokes that folder's key by name, and is reported if the key seems the later. The cost is that a withdrawal which is delivered late also ends a good key, as a dispute does.

**Cleared.** The seventh release's program approved two keys and withdrew one, on real processes. The new program kept the one and not the other, and a copy from before the withdrawal brought back neither. By reading, dropping the 257th revocation revives nothing, unless its operator approves that very key again.

## Smaller changes

| Change | Result |
|---|---|
| The admin port on Debian | **Found:** it judged a call by the address that was called. A cloud translates a public address to a private one, so the public was answered. The caller's address must now be private too |
| A compressed `tokens.json` | A real API server took 12,000 tokens, and `check` read what it gave back |
| The explorer's early drop | 50 runs of 50 passed in Chromium |
| A running certifier's backup, a certificate's chain, control groups | Read, with no finding |
| The five tests that these changes rewrote or removed | As strict as before. Each now asks for the new design's outcome, and still that no revoked key counts |
