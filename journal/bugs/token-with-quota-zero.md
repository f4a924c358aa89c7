# `token add --quota 0` made a token with 864,001 spends a day

**Found by** the clients' tester (a model).

**Cause.** The flag's zero stood for "not given", while 0 in the file means none. `maker add` already refused it.

**Fix.** `token add` refuses a 0 for `--quota`, `--burst` and `--streams` too.

**Test.** `TestALimitOfZeroIsNotTakenForTheDefault` failed before. **Cost.** A script that passed 0 for the default must leave the flag out.
