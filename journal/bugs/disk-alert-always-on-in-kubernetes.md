# A gateway's disk alert could never clear on Kubernetes

**Found by** the tester of outside contracts, a model.

**Cause.** The manifests give a gateway 2 GiB, and the alert wanted that much free. **Fix.** A gateway, which stores next to nothing, needs
256 MiB. **Test.** A case in `alerts_test.yml`. **Cost.** None.

**Not taken.** A larger volume: Kubernetes does not let an existing set's claim be changed.
