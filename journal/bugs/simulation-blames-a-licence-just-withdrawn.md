# The simulation blamed a licence that had just been withdrawn

**Found by** new seeds of theme 14. In 14000200005 a seat licensed a checker's key 25 ms after its withdrawal.

**Cause.** The check allows 100 ms for a seat to notice, but compared the licence with the key in the checker's folder. Another fault had just swapped that key. The seat had licensed the one that had been approved.

**Fix.** The check remembers the key that was withdrawn. So it also no longer excuses the swapped one. That seed is its test, and the product did not change.
