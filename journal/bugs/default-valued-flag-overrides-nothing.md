# A flag with the default value overrode nothing

**Found by** the tester of the operator's changes, a model.

**How it showed.** `config.json` won over `--log-level info` and `--certify-delay 0`.

**Cause.** Zero meant "not given". **Fix.** The settings say which were given as zero, also in what `up` keeps for its nodes.

**Test.** A case in the test of `Effective`. **Cost.** None.
