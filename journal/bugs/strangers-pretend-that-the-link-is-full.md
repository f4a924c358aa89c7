# Callers with no token could make a gateway believe that its link was full

**Found by** the author of [the link's controller](../full-link.md), a model, by reasoning. It was first run for this fix, with the real gateway on a simulated clock.

**How it showed.** Twenty addresses with no token sent 400 lookups a second, within their rates. After two seconds they held each Request back for 100 ms, and sent it twice. The gateway cut its admitted rate to 64 a second, for everyone.

**Cause.** A full link shows only in phones' round trips and repeats, and a sender chooses both. Unanswered Keys have since replaced repeats, and are as easy to choose.

**Fix.** Those of a caller who has no token and may not spend are not counted. Its quick trips are dropped too, as they could lower the usual trip and make honest phones look late.

**Test.** `TestCallersWithNoTokenCannotPretendThatTheLinkIsFull`.

**Cost.** A link that only such callers fill is seen later, by the shards' answers.

**Later.** Holders of tokens [could do the same](tokens-pretend-that-the-link-is-full.md).
