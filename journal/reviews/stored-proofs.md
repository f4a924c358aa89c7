# Review of stored proofs and late votes

A second reader tried to break [five sitting signers](../five-sitting-signers.md). The rule held. What broke was getting the handovers to those who apply it: a verifier that lacks one still counts the retired key, and with two liars that one key is enough.

## What broke

**The public `network.json` missed the handover.** Only `certifier replace` added it, and only if it saw the seat pass. In the documented procedure the newcomer starts after that command has ended. The command said to run it again, but the manual went straight on to "give clients the new `network.json`". The third release's stored network was made that way: after a move and `archive stop`, its file still listed no handover. Now every operator's command lists the handovers that it has learned of when it ends, in one place where there were three calls. The manual has the missing step.

**The upgrade test did not notice.** It expected a refresh only if the file listed a handover, so the third release's proofs never met the new rule. It now builds both files for each release, from the handover in a stored proof. It also requires the public file to list that after `operator rotate`, which failed before the fix.

**The explorer started from epoch 0.** It was served the gateway's own `network.json`, which no replacement changes. The page learned the handovers with its first round, but it checks dropped files also while it has none, as when its address is being limited. We found this by reading. The file now has the handovers that the gateway knows.

## What held

| Tried | Result |
|---|---|
| An abandoned handover in a file or a bundle, before, at and after the true one's round, with one or both true handovers known | Invalid, and the verifier learns nothing. Kept as `TestAFileCannotBringAnAbandonedHandover` |
| The third release's `bench` on a new network: WebSocket, gRPC, calls and datagrams, with lookups among the spends | 9,600 fresh spends certified, none wrong, refused or unknown |
| Its `lookup`, `prove`, `refresh` and `verify` | They work, and read seven votes |
| Its TypeScript SDK's client and datagram tests, with the new program | 20 of 20 pass |
| A round with five votes and with seven, in turn (read) | Both SDKs cache by the checkpoint's bytes, so neither verifies it for each answer |
| Votes from two ballots (read) | A vote signs its ballot, so they cannot be mixed |

## What we left

- **Two liars can delay `Prove` and `refresh`** until 500 ms after a round arrived, by voting late, or only in every other round. Lookups and spends never wait. The gateway cannot tell them from distant certifiers, which are the reason to wait.
- **They can also keep every proof at five votes,** and so can a gateway. That costs a later refresh, and no wrong answer. `refresh` does not say how many votes it got.
- **A lookup by datagram is 130 bytes longer** where that fits. It never takes another datagram.
- **An offline verifier with an old `network.json`** cannot know that a key has retired. The guarantees now say that one such key can be enough.
