# The TypeScript SDK's record, confirmations and held round

The rules are the Go client's, and `docs/reference/requests.md` states them. This entry has the choices that are particular to TypeScript.

## One nonce for a burst

A nonce may serve every lookup that began before it was drawn. The first idea was to have a stream's writer draw one for each message. That needs the nonce to come back with each reply, and does nothing for single calls. Instead a lookup is given a function that draws the bytes when first called, and all lookups get the same function until then. Carriers call it only as they send. So the rule holds by construction, on every carrier, and a retry keeps its nonce.

Five Ed25519 checks in JavaScript are what a confirmation costs. On a stream to a local network (Node 20, a crowded machine, one run):

| Lookup | Client's CPU |
|---|---|
| Spent, one at a time | 1.4 ms |
| Unspent, one at a time, each with its own confirmation | 12.9 ms |
| Unspent, 2,000 at once | 0.7 ms each |

Node's own Ed25519 would be far quicker. It was not tried, as it does not follow ZIP-215, and browsers would still need the other.

## A maximum age

A caller who gives `maxAgeMs` gains no guarantee from a nonce, since a liar just leaves the confirmation out. Sending none would be simplest. But the explorer wants to say "current" when it can, and to show an old answer while rounds are paused, when a gateway refuses any lookup that has a nonce. So the nonce is sent at first, and left out after any answer with no proof. A maximum age never stands in for the confirmation of an expiry.

## Linking a round

Three rules were wrong or missing in the first draft. Each now has a test that fails when the rule is taken out.

- "The child of a known round is linked" holds only for the held round. The first round of a network that went back to round N is the child of N.
- The held round can advance while a proof is being fetched. Two branches from one round then both have good proofs. So a proof advances the held round only if that has not moved, and otherwise a second proof is fetched.
- A round from a status is not linked, yet raised the round below which *unspent* is refused. A fork that had run ahead could then shut out the true chain. Finding a fork now lowers that bound to the held round.

A held round was first kept while five of its signers sat. Operators who go on from a backup replace one certifier, which would have freed no client, so it is now dropped when its epoch ends, as in Go.

Dates on the grid spare a datagram the proof only if no slot was missed since the held round. Forty real rounds of 1 s were each within 20 ms of it, so that works in calm times. A phone that keeps its round and spends days apart will usually have missed a slot, and pays one call over HTTPS. Only a path in the answer itself would remove that, and it was not built.

## The record

Each request adds and removes only its own line, so Node needs no file lock, which it does not have. One writer takes all waiting additions, removals and questions at once, and runs them in that order. Taking each kind only when its turn came would let a question pass the removal that it depends on. A burst of 2,000 spends on a stream made one call of `add`.

## React Native

Its `AbortSignal` has no `any`, `reason` or `throwIfAborted`. A listener for each request on the caller's signal makes Node 20 warn of a leak at the eleventh, so `Stop` keeps one listener for all of a signal's followers. Its `fetch` has no body stream, which the SDK took for an empty answer, and so blamed the gateway. The test imitates both under Node. Nothing was run on a phone.

## Tests

The scripted gateways had only the vectors' few rounds, which can neither answer a nonce nor fork. `test/chain.ts` now makes rounds with the vectors' keys, so every case runs on all three carriers on a simulated clock. The test of the packed SDK asked a registry for versions, and with none in reach it failed after 712 s. With a copy of the checkout's lock it installs from npm's cache, in about 10 s.
