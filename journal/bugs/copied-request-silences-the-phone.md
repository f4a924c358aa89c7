# A copy of a Request that arrived first silenced its phone

**Found by** the author of [the bound on cookies](a-cookie-draws-keys-without-bound.md), a model, by reasoning.

**How it showed.** Whoever saw a phone's datagrams and won each race sent it to HTTPS. A client set to datagrams alone got no answer.

**Cause.** An exchange answered only the IP address that had sent its first copy. Other ports of that address shared five answers, which a neighbour could use up.

**Fix.** Every address that shows a cookie is answered whenever it asks (`datagramserver/others.go`). All get the same sealed bytes, so they use up no nonces, no memory and no count. The SDKs already ask again and obey a Retry, so Go, TypeScript and released programs need no change. A copier's repeats also no longer count as signs of a full link.

**Wrong guess.** That the seal had to cover the cookie, and that answering a second address only made the copier use two. That holds only while answers are counted.

**Tests.** `TestACopyThatArrivesFirstDoesNotSilenceThePhone`, which was an expected failure, and `TestCopiersCannotUseUpThePhonesAnswers` failed before. `TestNobodyCanProveAnothersAddress` required that a second proven address hear nothing, which was the bug. It now requires that its copies draw nothing to the first, and a bounded amount to itself.

**Cost.** A late replayer now sees the answer's size, as anyone on the path does. A proven address can draw six times the bytes that it sends, for the few seconds of an exchange.

**Limits.** A request with no token counts against its first address. If that is refused, the phone is not told, and turns to HTTPS (`TestACopiersRefusalIsNotThePhones`). It does so too if copiers have drawn five answers of over 3,600 bytes.
