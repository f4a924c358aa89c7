"""A network of joined machines, deployed as docs/tasks/deploy.md says. Each is one service at its own loopback address."""

import hashlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import urllib.parse

from harness import core
from harness.core import BASE, CannotRun, K, each, must, run, say, wait

# Roles for deploy. By default, each node has a machine to itself.
THREE_GATEWAYS = ("certifier",) * 7 + ("aggregator,gateway",) * 3
THREE_MACHINES = ("certifier,aggregator,gateway",) * 3


def family(pid):
    """A process and its descendants."""
    children = {}
    for p in filter(str.isdigit, os.listdir("/proc")):
        try:
            children.setdefault(int(open(f"/proc/{p}/stat").read().rsplit(")", 1)[1].split()[1]), []).append(int(p))
        except (OSError, IndexError):
            pass
    found = [pid]
    for p in found:
        found += children.get(p, [])
    return found


class Machine:
    def __init__(self, net, roles, *flags):
        number = len(net.machines) + 1
        net.machines.append(self)
        self.net, self.roles, self.host, self.dir = net, roles, f"127.0.1.{number}", f"{net.top}/m{number}"
        self.first, self.flags = BASE + 50 * number, flags
        self.ports, self.proc, self.program = f"{self.first}-{self.first + 49}", None, K

    def __repr__(self):
        return self.host

    def join(self):
        flags = "--dir", self.dir, "--host", self.host, "--ports", self.ports, "--roles", self.roles
        self.line = must(self.program, "join", *flags, *self.flags).strip()

    def accept(self):
        must(self.program, "join", "--dir", self.dir, self.net.dir + "/invitation.json")

    def alive(self):
        return self.proc is not None and self.proc.poll() is None

    def start(self):
        if not self.alive():
            self.proc = subprocess.Popen(
                [self.program, "node", self.dir], stdout=subprocess.DEVNULL, stderr=open(self.dir + ".err", "a")
            )

    def send(self, sig):
        for pid in family(self.proc.pid) if self.alive() else []:
            try:
                os.kill(pid, sig)
            except ProcessLookupError:
                pass

    def kill(self):
        if self.alive():
            self.send(signal.SIGSTOP)
            self.send(signal.SIGKILL)
            self.proc.wait()

    def destroy(self):
        self.kill()
        wait(lambda: shutil.rmtree(self.dir, ignore_errors=True) or not os.path.exists(self.dir), 5)

    def nodes(self, prefix=""):
        names = os.listdir(self.dir) if os.path.exists(self.dir) else []
        return sorted(
            n for n in names if n.startswith(prefix) and "." not in n and os.path.exists(f"{self.dir}/{n}/config.json")
        )

    def pid(self, node):
        return int(open(f"{self.dir}/{node}/pid").read().split()[0])

    def admin(self, node, path):
        """The status and body of a page of a node's admin port. The status is None if nothing answers."""
        try:
            c = http.client.HTTPConnection(json.load(open(f"{self.dir}/{node}/config.json"))["admin_listen"], timeout=4)
            c.request("GET", path)
            r = c.getresponse()
            return r.status, r.read().decode()
        except (OSError, http.client.HTTPException):
            return None, ""


class Joined(core.Net):
    def __init__(self):
        super().__init__()
        self.machines, self.token, self.program = [], None, K

    def deploy(self, *flags, roles=("certifier",) * 7 + ("gateway",) + ("aggregator",) * 3, before_start=None):
        """Deploys on the machines that have been made, and on new ones with these roles."""
        each(Machine.join, [*self.machines, *(Machine(self, r) for r in roles)])
        open(self.top + "/machines.txt", "w").write("".join(m.line + "\n" for m in self.machines))
        archive = () if "--archive" in flags else ("--archive", self.archive)
        must(K, "init", "--dir", self.dir, "--hosts", self.top + "/machines.txt", *archive, *flags)
        self.load()
        each(lambda m: (m.accept(), before_start and before_start(m), m.start()), self.machines)
        self.need(self.ready, 90, "the network to be ready")
        self.add_token("first")
        self.need(lambda: self.spend()["o"] == "CERTIFIED", 30, "a first spend")

    def add_token(self, name):
        made = must(self.program, "token", "add", "--dir", self.dir, name, "--json", "--rate", 100000)
        self.token = os.environ["KEELSTONE_TOKEN"] = json.loads(made)["token"]

    def add(self, roles="aggregator", machine=None):
        """Adds a machine, or one that has lost its disk again."""
        m = machine or Machine(self, roles)
        m.join()
        m.accept()
        m.start()
        must(self.program, "machine", "add", "--dir", self.dir, m.line)
        self.need(lambda: self.listed(m).get("answers"), 30, "the new machine to answer")
        return m

    def listed(self, m):
        rows = json.loads(must(self.program, "machine", "list", "--dir", self.dir, "--json"))["machines"]
        return next((r for r in rows if r["host"] == m.host), {})

    def homes(self, prefix):
        return [m for m in self.machines if m.nodes(prefix)]

    def hosts(self, machines):
        path = "%s/hosts-%s.txt" % (self.top, os.urandom(2).hex())
        open(path, "w").write("".join(m.host + "\n" for m in machines))
        return path

    def stage(self, program, machines=None):
        digest = hashlib.sha256(open(program, "rb").read()).hexdigest()
        for m in machines or self.machines:
            must(m.program, "upgrade", "stage", "--program", program, "--sha256", digest, m.dir)

    def begin(self, *args):
        core.K = self.program
        try:
            return super().begin(*args)
        finally:
            core.K = K

    def do(self, *args):
        """An operator's command that must succeed."""
        if self.op(*args)[0] != 0:
            raise CannotRun("keelstone %s %s failed" % args[:2])

    def begin_rotation(self, *flags):
        command = self.begin("operator", "rotate", *flags)
        self.need(lambda: command.out.seek(0) or "the operator's key is now" in command.out.read(), 40, "the new key")
        return command

    def hand_over_key(self, machines):
        """What a certifier's operator does in a rotation."""
        for m in machines:
            shutil.copyfile(self.dir + "/operator/operator.json", m.dir + "/operator.new")
            os.rename(m.dir + "/operator.new", m.dir + "/operator.json")

    def rotate(self, *flags):
        command = self.begin_rotation(*flags)
        self.hand_over_key(self.homes("certifier"))
        if self.finish(command, 90)[0] != 0:
            raise CannotRun("the rotation failed")

    def problems(self):
        return [p["kind"] for p in self.status().get("problems") or []]

    def kill_and_await_repair(self, dead, replica, spare):
        dead.kill()
        self.need(lambda: replica in spare.nodes() and self.ready(), 90, "the repair")

    def start_new(self):
        pass

    def ready(self):
        s = self.status()
        return bool(s.get("nodes")) and not s["paused"] and all(n["ready"] for n in s["nodes"])

    def tell(self):
        said = run(self.program, "status", "--network", self.file, "--timeout", "4s")
        for row in (said.stdout + said.stderr).replace(self.top, "").splitlines():
            if " ready  " not in row or "not ready" in row:
                print("         |", row[:500], flush=True)

    def need(self, test, seconds, what, every=0.25):
        if not wait(test, seconds, every):
            self.tell()
            raise CannotRun("waited in vain for " + what)

    def call(self, name, body, timeout=20, gateway=0):
        """One plain call, never repeated. "o" is its outcome."""
        url = urllib.parse.urlparse(self.network["gateways"][gateway])
        context = ssl.create_default_context(cadata=self.network["ca"])
        c = http.client.HTTPSConnection(url.hostname, url.port, timeout=timeout, context=context)
        try:
            headers = {"Content-Type": "application/json", "Authorization": "Bearer " + self.token}
            c.request("POST", "/keelstone.v1.Gateway/" + name, json.dumps(body), headers)
            a = json.loads(c.getresponse().read())
            return dict(a, o=a.get("outcome", "OUTCOME_" + a.get("code", "?"))[8:])
        except (OSError, ValueError, http.client.HTTPException):
            return {"o": "NO_ANSWER"}
        finally:
            c.close()

    def close(self):
        for m in self.machines:
            m.kill()
        say("stopped every machine")
        super().close()


def main(test):
    """As core.main, with a Joined."""
    core.Net = Joined
    core.main(test)
