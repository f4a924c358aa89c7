# Kubernetes refused the upgrade

**Found by** the operator's tester, a model.

**How it showed.** The new manifests were applied over the fourth release's. The API server took the replicas' and gateways', and refused the certifiers'. That left two protocols in one network, which was down.

**Cause.** A fix had raised the seats' volumes from 2 to 100 GiB, and a StatefulSet's volumes cannot change. The changelog said to stop every node, but not how.

**Fix.** Its step now says to delete the StatefulSets, which stops the nodes and keeps their volumes. Going back to 2 GiB would have left new networks too little room. No code changed, so applying without that step still fails.

**Test.** `deploy/kubernetes/validate.sh` follows the step on a real API server, and fails with it left out. It runs no pod. **Cost.** None.
