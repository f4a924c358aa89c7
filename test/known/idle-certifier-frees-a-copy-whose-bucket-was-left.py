"""A network with one replica a shard and its archive in S3 has one certifier down. It is paused for a moment, and copied. It runs on, moves its
archive to another bucket, and certifies a spend. The copy is put back, but for the idle certifier, whose files have not changed.
The operator runs `recover`, as the runbook says. Nobody runs `resume`.

Right: the rival is not certified. CONTROL=1 puts back the idle certifier's copy too. It needs `minio`.
"""

import os
import shutil
import signal
import socket
import subprocess
import time

from harness.core import BASE, CONTROL, CannotRun, certify, details, main, must, rival, say, wait

PORT = BASE + 900
IDLE = "certifier-0"
REPLICAS = os.environ.get("REPLICAS", "1")


def place(bucket):
    return f"s3://{bucket}/archive?endpoint=http://127.0.0.1:{PORT}&region=us-east-1"


def listens():
    with socket.socket() as s:
        return s.connect_ex(("127.0.0.1", PORT)) == 0


def start_s3(net):
    if not shutil.which("minio"):
        raise CannotRun("needs minio")
    os.environ.update(AWS_ACCESS_KEY_ID="testtest", AWS_SECRET_ACCESS_KEY="testtest1")
    env = dict(MINIO_ROOT_USER="testtest", MINIO_ROOT_PASSWORD="testtest1", MINIO_UPDATE="off", MINIO_BROWSER="off")
    for bucket in "first", "second":
        os.makedirs(f"{net.top}/s3/{bucket}")
    command = ["minio", "server", net.top + "/s3", "--address", f"127.0.0.1:{PORT}"]
    net.others.append(
        subprocess.Popen(command, env=os.environ | env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    if not wait(listens, 20):
        raise CannotRun("minio did not start")
    time.sleep(3)


def archive_all(net):
    newest = int(net.status()["round"])
    net.need(lambda: int((net.status().get("archive") or {}).get("round") or 0) >= newest, 90, "the archive")


def test(net):
    start_s3(net)
    net.up("--archive", place("first"), "--replicas", REPLICAS)
    certify(net, 1)
    net.stop(IDLE)
    certify(net, 4)
    archive_all(net)
    running = [n for n in net.names() if n != IDLE]
    net.send(signal.SIGSTOP, *running)
    must("cp", "-a", net.dir, net.dir + ".copy")
    net.send(signal.SIGCONT, *running)

    net.need(net.ready, 90, "ready")
    certify(net, 3)
    archive_all(net)
    if net.op("archive", "set", "--archive", place("second"))[0] != 0:
        raise CannotRun("archive set failed")
    time.sleep(5)
    first = certify(net, 2)
    archive_all(net)
    say("the archive has that spend:", net.status()["archive"])
    net.stop(*net.names())

    if not CONTROL:
        shutil.rmtree(f"{net.dir}.copy/{IDLE}")
        os.rename(f"{net.dir}/{IDLE}", f"{net.dir}.copy/{IDLE}")
    shutil.rmtree(net.dir)
    os.rename(net.dir + ".copy", net.dir)
    net.start(*net.names())
    time.sleep(6)
    details(net, "aggregator-0-0")
    net.destroy(*net.names("aggregator"))
    net.op("recover", "--shard", "all", limit=45)
    return rival(net, first, "one state is certified to two payloads, with no word from the operator", "10s")


main(test)
