# Public formats: one encoding, and a verifier that is told nothing

## The problem

Proof systems like this one have been broken through their encodings more often than their mathematics: a field that never reached the hash, an absence proof that stopped early, a proof that verified on another network. Wallets also keep proofs for years, across changes of committee.

## Decisions

**Fixed-width bytes, with exactly one valid encoding.** Protobuf or CBOR would have been less code, but both allow several encodings and unknown fields, so "no altered proof verifies" could not be tested as stated. It now is: the tests flip a bit in every byte, cut at every length, and require a refusal each time. `FuzzStateProof` requires that only the prover's own bytes verify. Two details follow from this. The chain before an opening is left out when it covers no leaf, instead of being 32 bytes that must be zero. And a spare sixth vote that is bad fails the certificate, where counting to five would have let 65 unchecked bytes through.

**Tags 0x10 to 0x17, not 0 to 3.** Our first choice's 0 and 1 are also RFC 6962's, which the history tree uses. A chain link and a history node would both have been H(0x01 ‖ 64 bytes). We found no attack, and did not want the argument to depend on that.

**The short consistency proof is an inclusion proof.** Each header holds the root of all earlier headers, so "b descends from a" is the audit path of entry a in the tree of size b. The left siblings on that path are exactly the frontier of the tree of size a, so the verifier also checks a's own history root with no extra bytes. That is all that RFC 6962's separate consistency algorithm would have shown.

**Proof files make no claim.** A readable `"outcome": "spent"` beside the bytes invites someone to read it and not verify. A file has only the binary forms, with the handovers that lead to its epoch.

**A committee is kept to its own rounds.** Once a handover is known, the old keys can sign neither a later round nor a second successor. A verifier that has not seen the handover cannot know, and the docs say so.

## Do the tests notice a missing rule?

We removed or weakened 22 rules, one at a time: each check on a shown leaf, the depth and count bounds, leftover bytes, the version, the quorum, the order of votes, the network, the epoch's range, both history checks, the signature options and the three keys of the path memo. The tests caught 21. The other was refusing non-canonical owner keys. Those either have small order, and are refused anyway, or are points whose secret nobody knows, so no test can tell.

Seven of the 21, the state proof's leaf, depth and count rules, were caught *only* by the made-up roots in `test/vectors/states.json`. Altering honest proofs never reaches them, because the root check fails first. They matter only under a dishonest root, so the vectors build such roots.

## Verifying 195,000 proofs a second

A fresh spend's proof at depth 22 is 907 bytes and took 4.3 µs, nearly all of it SHA-256. That is 0.8 of a core in `bench`, which shares the machine with the system. A round's proofs share the top of the tree, so we measured remembering it: for each ID prefix, the siblings and node hash of a path that did verify (commit bd139f3). One round of 195,000 paths, on a Xeon at 2.3 GHz with load average 4:

| Levels remembered | ns a path | Memory a round |
|---|---|---|
| 0 | 3,700 | 0 |
| 8 | 2,350 to 2,410 | 82 KB |
| **10** | **2,040** | **395 KB** |
| 12 | 1,760 to 1,790 | 1.8 MB |
| 14 | 1,660 to 1,680 | 8.4 MB |
| 16 | 2,200 | 38 MB |

We took 10, as a client keeps up to 64 rounds. The whole check fell from 4.4 to 2.8 µs. The memo starts only after 4,096 proofs of one round, so a wallet never allocates it. Stopping at a known node *without* comparing the siblings above would be simpler and gives the right answer, but it passes a proof with garbage in it, which the client would then save. Hashing sixteen proofs at once with AVX-512 was not tried: it needs a batched call in the client, for at most half a core more.
