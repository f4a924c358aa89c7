# The simulation called a true acceptance false

**Found by** new seeds: 4101947 and 4102644, of about 3,000.

**How it showed.** `false-acceptance`: a gateway told a client *accepted*, and the checker had seen no leader say so.

**Cause.** A fault of the checker. A leader sends its [receipts](dead-shard-leaves-accepted-spend-unsettled.md#the-second-fix) to the seats just before its answers. If it stops between the two, a gateway rightly learns of the acceptance from three seats. The checker read only the answers.

**Fix.** It takes a receipt as the leader's word. That is stricter: each such spend must now be certified or expire as promised, and be called pending, and a receipt for a forgery fails the run.

**Test.** Both seeds now pass, and the first is in `regressions`.

**Cost.** None to the product.
