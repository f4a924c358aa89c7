# One lying gateway stopped an audit

**Found by** the tester of the SDKs (a model).

**How it showed.** It sent a false page, and at its next turn said nothing for 16 s. The audit failed, and the honest gateway was not asked again.

**Cause.** A read ran out of time after two tries, and a try that had made progress counted as one.

**Fix.** Only gateways that made no progress count. An audit needs that of every gateway, since one honest one is enough.

**Test.** `TestALiarCannotUseUpAnAuditsTime`.

**Cost.** An audit with no gateway answering takes up to 45 s for each.
