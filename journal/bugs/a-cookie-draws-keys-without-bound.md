# One cookie could aim any number of Keys at its address

**Found by** the author of [the empty Hello](../full-link.md), a model, by reasoning.

**How it showed.** In a test, 1,000 Hellos with one cookie drew 1,000 whole Keys. Whoever has seen a cookie can forge its address for 12 s.

**Cause.** A good cookie lifted the bound on a reply's size, and nothing counted its uses.

**Fix.** A cookie draws four such Keys a second. Further Hellos get a Retry, which is no larger than they are, and gives a true phone a new cookie. Cookies share a fixed table of counters, by a keyed hash.

**Test.** `TestOneCookieDrawsOnlyAFewKeys`.

**Cost.** 256 KiB, and a round trip for a phone whose counter others have filled.

**What cannot be fixed.** Whoever goes on seeing an address's traffic sees each new cookie too. Before any token is shown, that is all that a true phone there can prove. A copy of a Request that arrives first [no longer silences its phone](copied-request-silences-the-phone.md).
