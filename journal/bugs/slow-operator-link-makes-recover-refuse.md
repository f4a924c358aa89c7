# Over a slow link, `recover` said that no seat had the last spends

**Found by** the second tester of the operator's tools (a model).

**How it showed.** At 10 Mbit/s, every run refused, and said that no seat answered.

**Cause.** A call's deadline came from the size of its request, at both ends. That suits rosters, but here a few bytes ask for 2 MB, from seven seats at once.

**Fix.** The operator's questions get time by the size of the reply, at 32 KiB a second. Rosters keep the old rule, so that a liar cannot hold up a survey.

**Test.** `TestAFetchWaitsForALongReplyOverASlowLink`.

**Cost.** A lying replica can draw out each question for rounds by minutes. Lying seats cannot, as the slowest two are left out. Every seat's copy is still fetched.
