# `rotate` after a killed `replace` could never finish

**Found by** the tester (a model) of sites.

**How it showed.** `replace` was killed after it had signed, with a gateway to be rebuilt under the same host name. `rotate` then failed each time with "file exists", and every other change refused, as the keys were half replaced.

**Cause.** A rotation puts a pending gateway's folder in place to give it a certificate. It assumed a `gateway add`, so it left the predecessor's folder in the way.

**Fix.** It reads the predecessor from the pending change, as every other command does. `gateway renew` made the same assumption, and would have given the certificate to the predecessor, or made a folder in the successor's way. It now refuses until the folder is written, and names the command for that.

**Test.** `TestARotationFinishesAKilledReplacementOfAGateway` failed on each of the two.

**Cost.** None.
