# A phone whose Hellos were lost, and whose connections were refused, sent no more Hellos

**Found by** the author of the phones' benchmark (a model).

**How it showed.** Some of the benchmark's phones waited 10 to 13 s.

**Cause.** After HTTPS had failed, the request waited for the tries that were still opening. Those were the lost Hellos, and the next try was by HTTPS again.

**Fix.** It waits only for tries by the carrier that is in use. Otherwise it pauses, and goes back to datagrams.

**Test.** The trace "Hellos go on once HTTPS has failed at once", which both SDKs follow.

**Cost.** None.
