# On a narrow path that drops fragments, no proof came

**Found by** the tester of the clients (a model).

**How it showed.** With an MTU of 1,000, notices passed and proofs did not. Certified spends ended *unknown*. Both SDKs.

**Cause.** One notice ruled out HTTPS for the whole request.

**Fix.** Two tries in a row that fall silent lead to HTTPS, whatever came before them. Such spends took 2 to 3 s.

**Test.** The trace "a path that passes notices and drops every proof is left for HTTPS", which both SDKs follow.

**Cost.** A client that is told to use only datagrams still gets no proof on such a path.

**What failed.** I first had the gateway send later copies in parts of 548 bytes. From the second copy on, or even from the third, that sent more datagrams under ordinary loss than an existing test allows.
