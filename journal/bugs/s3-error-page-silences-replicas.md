# An S3 error page that was not UTF-8 made replicas look dead

**Found by** a tester (a model).

**How it showed.** After a full stop, a proxy before S3 answered with a page in Latin-1, or one that the library cut within a character. `status` showed the replicas as down, and not as waiting for the archive.

**Cause.** The error quotes the page, a replica sends it as the reason for its wait, and a peer hangs up on CBOR text that is not UTF-8.

**Fix.** Every bucket's errors pass one wrapper, which now makes their text valid. I did not make peers accept such text, as gateways put it in protobuf messages, which refuse it too.

**Test.** `TestAnErrorPageInAnotherEncodingGivesAnErrorInUTF8`.

**Cost.** None.
