# The rule `denied` took two wallets for one

**How it showed.** The promise checker reported a refusal of a certified spend once [in a surge](../reviews/growth-on-real-processes.md#the-last-runs), and a few times [in starved switches](../switching-under-load.md). The second set of records was not kept.

**Repeating it.** Six networks on four cores, at 900 spends a second with no switch, gave 2,042 refusals and no case. Six copies of the loaded switch's test, at 600 a second, gave 5,825 refusals and one. A model sorted those 5,825:

| The refused spend | Refusals |
|---|---|
| No client saw it accepted or certified | 5,795 |
| It was, and was sent again only after the refusal | 25 |
| It was, and was sent again by another wallet while the first still waited | 5 |
| It was, and was sent again by the same wallet meanwhile, or never | 0 |

In all five a phone sent first. In the one that broke the rule, the phone sent at 133.9 s. `bench`'s main client sent the same bytes at 136.2 s, and was told *accepted* at 137.3 s. The phone gave up at 148.9 s with *refused: no quorum*, 8.3 s after the round. No network had a leaf whose every send was refused.

**Why the product keeps its promise.** [That](../../docs/guarantees.md#answers) covers a wallet's own sends, and stops at one that hands out signed spends. `bench` does so: each phone remembers nothing of its main client's sends.

**Fix.** The history already marks phones, so only the checker changed. It excuses a first send's late refusal if another wallet sent the same spend, unrefused, before the round was seen, and this wallet did not send it again meanwhile. All clients but phones still count as one wallet. Seven new stories in `answers_test.go` hold each edge.

**Not chosen.** Keeping a retry with its first wallet would lose the only traffic in which two clients race with one spend.

**Left.** `bench` records its own refused retries as *unknown*. So the rule does not judge those, and one of them can excuse a phone's refusal. The fault harness's wallets record theirs as they come.
