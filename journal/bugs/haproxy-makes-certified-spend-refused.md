# Behind HAProxy, the Go client said *refused* of a certified spend

**Found by** the SDKs' tester, a model.

**How it showed.** With the shipped `haproxy.cfg`, a gateway was killed while a call waited for its round. The other gateway refused
the spend for its quota, and `keelstone spend` exited with 5. The spend was certified.

**Cause.** HAProxy resets the stream of a server that has died with `REFUSED_STREAM`, which in HTTP/2 promises that nothing was
processed. Go's library then sends the request again by itself, if it can get the body again. The client saw one try and one refusal.

**Fix.** The HTTP/2 transport is given no `GetBody`, so the reset reaches the request machine as a lost try. That also stops a resend
whose dial fails from passing for a request that never left. [The new default](restarted-wallet-hears-refused-of-accepted-spend.md)
would have hidden this case, but not from a caller whose spends are new.

**Test.** `TestAStreamThatAProxyRefusesLeavesTheSpendInDoubt`.

**Cost.** A call that crosses a gateway's `GOAWAY` is now retried by the client and is in doubt, where the library retried it unseen.
