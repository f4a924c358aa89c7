# A path that could not be looked up was taken to be absent

**Found by** a model's reading of the code for places where an error counts as "nothing there".

**How it showed.** With a machine's folder unreadable, `token revoke` skipped its gateway and exited with 0. The same helper decides whether a gateway has a TLS certificate, whether a replica has imported leaves, and whether a restore has data to set aside.

**Cause.** `config.Exists` was false on any error.

**Fix.** It is false only if the system says that nothing is there. Each caller goes on to use the path, and so meets the real error.

**Test.** `TestARevocationFailsRatherThanSkipAGatewayThatCannotBeSeen` failed before. It uses a loop of links, as root may read any folder. **Cost.** None.
