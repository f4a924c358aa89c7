"""The shipped manifests should let a drain take only one replica of each shard, and one gateway, at a time.
A real network loses three certifiers, so rounds pause. Each pod's Ready condition is then set from what the real
node answers to /readyz, as a kubelet would, and a real API server is asked for evictions, as `kubectl drain` does.
CONTROL=1 loses no certifier. It needs etcd, kube-apiserver, kube-controller-manager, kubectl, openssl and jq on the PATH, and $SRC."""

import json
import os
import shutil
import subprocess
import time

from harness.deployment import BASE, CONTROL, ENV, CannotRun, K, kill, must, run, say, spawn, top, until, web


def main():
    manifests = os.environ.get("SRC", "") + "/deploy/kubernetes/manifests.sh"
    if not os.path.exists(manifests) or not all(
        map(shutil.which, ["etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "jq", "openssl"])
    ):
        raise CannotRun("it needs $SRC, and the Kubernetes programs on the PATH")
    os.chdir(top)
    ENV["HOME"] = top
    names = [f"certifier-{i}" for i in range(7)] + [f"aggregator-0-{i}" for i in range(3)] + ["gateway-0", "gateway-1"]
    open("hosts.txt", "w").write("".join(f"{n}.keelstone.svc {n}\n" for n in names))
    must("init", "--dir", "pods", "--hosts", "hosts.txt", "--archive", "none", "--admin-on", "all", "--gateways", 2)
    open("all.yaml", "w").write(
        subprocess.check_output(
            [manifests, "example.org/keelstone:v1"] + [f"pods/{n}.keelstone.svc/{n}" for n in names], text=True
        )
    )
    must("init", "--dir", "net", "--gateways", 2, "--base-port", BASE)
    for n in names:
        spawn(n, K, "node", "net/" + n)

    port, token = BASE + 100, os.urandom(16).hex()
    subprocess.run("openssl genrsa -out accounts.key 2048".split(), check=True, capture_output=True)
    open("tokens.csv", "w").write(token + ",admin,1,system:masters\n")
    spawn(
        "etcd",
        *"etcd --listen-client-urls unix://etcd:0 --advertise-client-urls unix://etcd:0 --listen-peer-urls unix://peers:0".split(),
    )
    spawn(
        "api",
        *f"""kube-apiserver --etcd-servers unix://etcd:0 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port {port}
        --endpoint-reconciler-type none --cert-dir certs --token-auth-file tokens.csv --service-cluster-ip-range 10.0.0.0/24
        --service-account-issuer test --service-account-key-file accounts.key --service-account-signing-key-file accounts.key""".split(),
    )
    json.dump(
        {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "own",
            "users": [{"name": "own", "user": {"token": token}}],
            "clusters": [
                {
                    "name": "own",
                    "cluster": {
                        "server": f"https://127.0.0.1:{port}",
                        "certificate-authority": top + "/certs/apiserver.crt",
                    },
                }
            ],
            "contexts": [{"name": "own", "context": {"cluster": "own", "user": "own", "namespace": "keelstone"}}],
        },
        open("kubeconfig", "w"),
    )

    def kube(*a, given=None):
        return subprocess.run(
            ["kubectl", "--kubeconfig", "kubeconfig", *a], input=given, capture_output=True, text=True, env=ENV
        )

    if not until(lambda: kube("get", "--raw", "/readyz").returncode == 0, 90):
        raise CannotRun("the API server did not start")
    kube("create", "namespace", "keelstone").check_returncode()
    kube("apply", "--server-side", "-f", "all.yaml").check_returncode()
    spawn(
        "controllers",
        *"kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false --controllers statefulset,disruption,serviceaccount".split(),
    )
    if not until(lambda: len(kube("get", "pods", "-o", "name").stdout.split()) == len(names), 50):
        raise CannotRun("no pods were made")

    def ready(n):
        try:
            return (
                web.open(f"http://{json.load(open(f'net/{n}/config.json'))['admin_listen']}/readyz", timeout=3).status
                == 200
            )
        except OSError:
            return False

    if not until(lambda: all(map(ready, names)), 30):
        raise CannotRun("never ready")
    if not CONTROL:
        kill(*names[:3])
        say("three certifiers are down")
        time.sleep(12)
    say("pass /readyz:", " ".join(n for n in names if ready(n)))
    for n in names:
        status = {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": str(ready(n))}]}}
        kube("patch", "pod", n + "-0", "--subresource=status", "-p", json.dumps(status)).check_returncode()
    time.sleep(3)
    kill("controllers")  # so that no pod is replaced meanwhile
    taken = []
    for n in names[7:]:
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": n + "-0"}}
        r = kube(
            "create",
            "--raw",
            f"/api/v1/namespaces/keelstone/pods/{n}-0/eviction",
            "-f",
            "-",
            given=json.dumps(eviction),
        )
        say("evict", n + ":", r.stderr.strip() or "granted")
        taken += [n] * (r.returncode == 0)
    if not taken:
        raise CannotRun("nothing could be evicted")
    if len(taken) > 2:
        return 1, "BUG: one drain took " + ", ".join(taken)
    return 0, "OK: a drain took only " + ", ".join(taken)


run(main)
