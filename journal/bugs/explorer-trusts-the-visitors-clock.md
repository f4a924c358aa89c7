# The explorer aged rounds by the visitor's clock

**Found by** a review of the explorer (a model).

**How it showed.** On a fast clock, a current *unspent* was "a while ago". On a slow one, an old file had no such warning.

**Cause.** It compared the round's date with `Date.now()`.

**Fix.** It compares it with the newest round that the page has verified.

**Test.** "an answer's age does not depend on the visitor's clock", which failed without it. The slow clock has none.

**Cost.** A page that hears of no later round gives no warning. It still gives the round's date, and says that the state may have been spent since.
