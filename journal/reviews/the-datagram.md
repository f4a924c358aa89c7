# A review of the datagram, device tokens and second-version spends

This is a model review, by a model that wrote none of the three. It is no audit by a cryptographer. The RFCs were applied
from memory, and their texts were not at hand.

## A client from the manual alone

It was written before any source was read, from `datagram.md`, `formats.md`, `api.md`, the `.proto` and the vectors. It is
about 140 lines of Python on the `cryptography` package, with HPKE's key schedule, protobuf and the verifier spelt out, and is not
kept. Java was the first choice, but Maven could not fetch its plugins.

At its first run it gave the verdict of all 25 announcements and answers, and the Request's exact bytes. Against
`keelstone up` with a maker, it spent with Ed25519 and with P-256 and a last round, met a conflict, *too late*, a dead spend
and an expired token, answered a cookie, asked again after a lost part, looked up, and verified each proof. That network
is plain HTTP, so only the vectors tried its check of the chain.

| What the manual left to a guess, and now says |
|---|
| A gateway on `http://` still sends a certificate. A Hello may draw a Retry, and any Key's cookie will do |
| A notice's `Acceptance` is protobuf with no length. A final answer may come with no notice |
| A bad token is a refusal, where HTTPS gives an error. A request with no token needs no Retry if it has a Hello's cookie |
| A P-256 signer must add points, which CryptoKit does not offer |

| Library names | Checked against |
|---|---|
| `HPKE.Sender`, `exportSecret`, `Ciphersuite(kem:kdf:aead:)`, `.Curve25519_HKDF_SHA256`, iOS 17 | Apple's swift-crypto, and a copy of CryptoKit's reference |
| `ContinuousClock`, `elapsedRealtime` | Apple's reference, and copies of Android's. Both count while asleep |
| `HpkeContextSender`, `org.bouncycastle.crypto.hpke` | Copies of their source |
| `OkHostnameVerifier` | Its source. It is in `okhttp3.internal`, which the manual now says |
| The others | Not looked up. Nothing was compiled in Swift or Kotlin |

## What broke

Each has a test or a vector that the old rule fails. Times are simulated, on a link of 60 ms.

| Fault | Shown by | Fix |
|---|---|---|
| A malformed spend counted against no limit, yet cost a key exchange and a place in the table for up to 15 s. About 70,000 a second, with no token, would fill it and silence the gateway | 2,000 of 2,000 from one port were taken | An invalid request is waste, like junk |
| A Request stamped over 10 s ahead was turned away, and taken when replayed later | The shard got both of two | Each key remembers 65,536 of them |
| A stream whose maker's key had been removed came back to life once the true device showed a token of the new key | It was admitted again | A lapsed device gets a new caller, which takes over its limits |
| An announcement could be dated any time ahead, so one signed with a stolen TLS key was kept past the certificate's end | The vector "dated a day ahead" | 24 hours either way |
| A link that passed Hellos but no Requests, as for a shunned address, drew 16 sealed copies before HTTPS | 7.0 s | Three copies: 2.0 s |
| The Go client waited out a gateway that answered but had no proof. TypeScript's courier already wraps every carrier in its second try | 10.2 s | The same second try as over HTTPS: 1.4 s |
| `link.slow` and `link.narrow` spared datagrams | | They apply. `link.in` and `link.out` are only for peers, as before |

For early stamps, keeping them in the table would let anyone hold it full for a day, and retiring the key when the set is
full would let anyone force every phone to a Hello. The Kubernetes Service already had the UDP port.

## What held

| Rule | Why |
|---|---|
| RFC 9180 | A second key schedule gives the same bytes. An all-zero exchange is refused. `enc` is bound as sent, so another encoding of it cannot pass the table as a new request. A context seals once |
| RFC 9458 | The secret, salt and nonce have its sizes and order, and every Answer has a new nonce. The key ID is outside `info`, but the KEM binds the whole key and there is one suite |
| Threefold | Every reply to an unproven address is charged to its credit, or is 26 bytes for 800 |
| Rotation | A key opens requests until its last announcement ends. What its TLS key signs cannot pass for a handshake |
| Cookies | They cover the address, port and `id`, under a secret of the process |
| Tokens | `alg` chooses nothing: `none` and HS256 under the public key are refused. The table's size is fixed |
| Malleability, and one scheme as another | 40 spends under every mix of 4 versions, 6 scheme bytes, 5 last rounds and ±s made 9,600 cases. The single, portable and vector checks took only the originals. The message covers the key, so no key can be recovered to fit a signature |
| A last round | By reading: the leader refuses one before its entry's deadline, also when it joins another; a checker holds each leaf's round to its entry's earliest; replay needs neither. `verify` says *dead* only for a valid signature whose state is unspent at or after it |

## Left

- Whoever is on the path can hold back a Request from a phone whose clock runs fast, and deliver it when its stamp is due.
  No memory helps with one that the gateway never saw, and a flood can push an early one out. A last round ends both.
- A copy that outruns its Request owns the exchange. It learns nothing, but the phone goes to another gateway and is counted there too.
- A stream from a stolen token lasts while the true device renews in time. `maker revoke` ends it. A caller for each token
  would end it too, but a device could then multiply its streams by changing tokens.
- A token is called revoked before its signature is checked, so anyone can ask whether a name is revoked.
- Claims' names are matched in either case, so a maker must not let its users name a claim `SUB`. A token names no
  network, so a maker needs a key for each.
- A new phone has earned no second try, on any carrier, so it still waits for a slow gateway.
