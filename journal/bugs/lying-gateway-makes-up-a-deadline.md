# A made-up deadline turned a certified spend into *expired*

**Found by** the tester of the clients' known limits, a model.

**How it showed.** A mock gateway waited a round, kept that round's proof of *unspent*, had the spend certified, and answered
`EXPIRED`. After 2.4 s, `keelstone spend` said that round 3 was certified without it. Round 4 had it.

**Cause.** The client took any deadline on the gateway's word. [An earlier entry](../what-a-client-can-say.md) had judged that a bound
would gain nothing, since a liar can wait, and would spoil the expiry of a retry.

**Fix.** The round must be dated at least six rounds after this client first sent the spend, or the outcome is *unknown*, marked
unproven. A deadline is ten rounds after the leader's newest, and up to four may have closed by then. The client's memory of
unsettled spends now keeps when each was first sent, so a `Spend` after a `Submit` still hears a true *expired*.

**Tests.** `TestOnlyARoundThatCouldBeTheDeadlineShowsAnExpiry` and its TypeScript twin. A second test was [replaced later](resend-with-slow-clock-hears-expired.md).
Two older tests certified ten one-second rounds within a second, and now take ten.

**Cost.** A restarted wallet that joins a spend late hears *unknown*, marked unproven, in place of *expired*. So does one whose leader
lags far, or whose clock is over three rounds ahead, where ten were allowed.

## What remains, and why

A liar that holds the spend for six rounds can still call it expired, and have it certified in the seventh. What the client has
verified is then true: the state was unspent that long after it asked. A signed deadline would move the six to ten, and is not done.
No fix goes further for a spend with no last round. A gateway that holds a valid signature can submit it after any proof, and until it
does, the run is the same as one in which it never will. Only *dead* is final. Saying *expired* only of a dead spend was weighed, and
would take away the explicit rejection that the brief promises.
