# The Kubernetes manifests with an archive on S3

**Found by** a review, as a doubt that nobody had tried. It is no bug, and nothing was changed: each pod takes its environment from an optional
secret for its role, and the manual makes `aggregator-env`.

**How it was checked.** Once, and with no kubelet. The secrets that `manifests.sh` prints were unpacked into read-only folders, each with a
volume at `data/`. The nodes ran as the pods' user with an empty environment, and only the replicas had the credentials of a MinIO server.
The network started unaided, its archive became `current`, and both held again after every node was killed. No real cluster has run it.

**Test.** `deploy/kubernetes/validate.sh` has a real API server admit the manifests. Nothing in CI runs them with a bucket.
