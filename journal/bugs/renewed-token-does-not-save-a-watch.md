# A watch ended for good when its first token expired

**Found by** the tester (a model) who was given the changes to streams' tokens, which had caused it.

**How it showed.** A device renewed its token in time, and its watch of the rounds still ended with "token has expired", in both SDKs. So did a watch with no token when a network got its first, and one with a good token when `tokens.json` was away for three seconds.

**Cause.** A watch is now judged by the token that opened it, and was ended as *unauthenticated*. Clients rightly take that as final.

**Fix.** It ends as *unavailable*. Every SDK, released ones too, then watches again with its present token, and is refused only if that is bad.

**Test.** `TestRevokingATokenEndsItsWatch` asked for the old code. It now asks for the new one, and that a new watch with the revoked token is refused. **Cost.** One more call.
