# A second verifier, and the TypeScript client around it

**The problem.** A format with one implementation is whatever that implementation does. Wallet makers will write their own verifiers from `docs/reference/formats.md`, and two verifiers that disagree are a way to show a merchant one answer and an auditor another.

## Writing it from the page alone

The verifier in `sdk/ts/src/verify` was written from `docs/reference/formats.md`, without opening the Go package `proof`. The client was not held to that: `docs/reference/api.md` did not exist yet, so it follows the `.proto` and, on purpose, the Go client's outcome rules. Read afterwards, `docs/reference/api.md` agreed with both.

It passed all 117 vectors on its first run. One step is deliberately not the page's: the sides of a history path come from walking RFC 6962's tree, not from the bit formula, so the two check each other. It uses bigints there, as JavaScript's shifts wrap at 32 bits, which 50 ms rounds reach in seven years.

Passing vectors says nothing of where the page is silent. So 18 odd files were given to both `keelstone verify` and the SDK. They agreed on 15.

| Input | Go | TypeScript | What changed |
|---|---|---|---|
| `STATE_ID` for `state_id` | verified | invalid | Go, and a new vector |
| One proof under lower-case keys, another under upper-case | **unspent** | **spent** | The same |
| `round_length` of `"500000us"` | taken | invalid | The page now lists the units. `init` cannot write this |

The second is a real fault. Go's `encoding/json` matches keys in any case, so one file held two proofs, and each language saw a different one. Both answers were true, of different state IDs, so only a reader who did not compare the ID could be misled. The Go reader now drops such keys. The page also gained rules that the SDK had to guess, and had guessed as Go does: what makes a network file consistent, that `round_length` is required, and what `null` means.

**Do the tests hold each rule?** Each of 35 checks in the verifier was switched off in turn, and 28 made a test fail. Five of the other seven were on network files and keys, which the vectors do not cover; tests for those were added. The last two, a consistency path's length and direction, are also caught by the hashes in every vector.

**A wrong guess.** I expected `@noble/curves` to hash R and A re-encoded, which would break ZIP-215 on non-canonical points, and planned to write the equation out. The source of 2.5.2 hashes the bytes as given, and the vectors agree, so the SDK calls it and adds only the small-order rule.

## The client

**One retry loop for calls and streams.** The Go stream has its own slots, timers and failover, to avoid allocating for each spend. A terminal does not need that. Here a stream is only another way to make one try, and both go through the same loop and the same outcome rules. Every scripted-gateway test runs over both.

| Node 20; load average about 80 on 32 cores | CPU |
|---|---|
| A spend by single call; two runs of 600 at up to 300/s | 3.08 and 2.93 ms |
| A spend on a stream, the same | 0.90 and 0.76 ms |
| A state proof of depth 17 | 0.21 ms |
| A certificate | 7.9 ms |
| Signing | 0.85 ms |

A certificate costs 38 proofs, so verified checkpoints are cached. The epoch is part of the key, since learning a handover can disown a round that verified before.

**Hashes are hex strings.** They compare with `===` and survive JSON. With byte arrays, `a === b` compiles and is always false, which is a poor trap to set in code that checks payments. It is slower, and the figures above include that. Byte arrays were not built or measured.

**What a browser cannot know.** *Refused* may be reported only if no earlier try can have got through. Node says when a connection was never made. A browser's `fetch` fails in the same way before and after sending, so there the SDK says *unknown*. A WebSocket hides why it did not open, so after a failed opening one plain call finds out whether the token was the cause.

## The voucher scheme in the examples

A payload is the hash of the spent *state ID* and the next owner. Hashing only the source and the next owner looks equivalent, but two issuers who use the same terms would then give one customer the same state, and spending one voucher would destroy the other.
