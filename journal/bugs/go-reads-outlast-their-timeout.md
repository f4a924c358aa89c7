# Go's reads outlasted their timeout, and the command line's was too short

**Found by** testers (models), as leads. The tests below first showed both.

**How it showed.** With two frozen gateways and a timeout of 2 s, `Latest`, `Round`, `Consistency`, `Prove` and `Refresh` took 12 s, and `Status` 6 s. With rounds of 20 s, `keelstone spend` ended *unknown* on a sound network.

**Cause.** A read looked at its timeout only between tries, and only once two gateways had failed. The flag's default was a fixed 15 s, which hid the SDK's.

**Fix.** A read has a deadline, and one of several gateways gets at most half of it. A timeout that the caller has set also bounds the whole of `Status` and of a refresh. The flag defaults to the SDK's.

**Tests.** `TestNoReadOutlastsTheTimeout` and `TestTheDefaultTimeoutOutlastsALongRound` failed before. `TestOneGatewayCannotUseUpABriefTimeout` keeps what the old rule was for.

**Cost.** With several gateways, a read that needs over half its timeout fails. Audits, watches and the search for a date still count the timeout from their last progress.
