# `rotate` failed for ever after an interrupted `gateway add`

**Found by** the tester of the operator's changes (a model).

**How it showed.** `rename …: file exists`, from `rotate` and from every change after it.

**Cause.** The rotation wrote the new gateway's certificate at its final path, which made that folder, before the staged folder had been renamed there.

**Fix.** It puts a pending gateway's folder in place first.

**Test.** `TestARotationInstallsAPendingGatewayBeforeItRenewsItsCertificate` failed with the same error. **Cost.** None. A folder that is already stuck needs the half-made one deleted, once.
