"""Three gateways, of which gateway-1 has not yet been given the newest tokens.json. A Go stream's gateway-0 is killed.
The released client goes on to gateway-2. The new one stops at gateway-1, and has its spends refused.
CONTROL=1 gives every gateway the token."""

import subprocess
import time

from harness.clients import CONTROL, Net, Spend, gobuild, must, need, run, say, spawn, until

GO = r"""package main
import ("bufio"; "context"; "crypto/ed25519"; "crypto/rand"; "fmt"; "os"; "keelstone.example/keelstone/client"; "keelstone.example/keelstone/proof")
func main() {
 network, err := proof.LoadNetwork(os.Args[1]); if err != nil { panic(err) }
 c, err := client.New(network, client.Options{Token: os.Args[2], Gateways: os.Args[3:]}); if err != nil { panic(err) }
 results := make(chan client.Result, 16); _, key, _ := ed25519.GenerateKey(nil)
 s, err := c.OpenStream(context.Background(), client.StreamOptions{OnResult: func(r *client.Result) { results <- *r }}); if err != nil { panic(err) }
 for in := bufio.NewScanner(os.Stdin); in.Scan(); {
  var source proof.Hash; rand.Read(source[:])
  if err := s.Spend(1, new(proof.SignSpend(network.ID, key, source, source))); err != nil { panic(err) }
  r := <-results; fmt.Println(r.Outcome, r.Refusal)
 }
}"""


def test():
    program = gobuild(GO)
    net = Net("--replicas", 1, "--gateways", 3)

    def add(name):
        return must("token", "add", "--dir", net.dir, name)["token"]

    add("other")
    path = net.dir + "/gateway-1/tokens.json"
    before = open(path).read()
    token = add("shop")
    if not CONTROL:
        open(path, "w").write(before)
    net.up()
    net.kill("gateway-1", "gateway-2")
    need(until(lambda: net.spend(Spend(), "--token", token, "--gateway", net.url(0))[0] == 0, 60), "no spend")

    def spend(app):
        app.stdin.write("\n")
        app.stdin.flush()
        return app.stdout.readline().strip()

    apps = [
        spawn(
            program, net.file, token, *map(net.url, range(3)), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        for _ in range(3)
    ]
    for app in apps:
        need(spend(app).startswith("certified"), "a stream did not work")
    net.up()
    net.kill("gateway-0")
    time.sleep(1)
    said = [[(spend(app), time.sleep(0.7))[0] for _ in range(6)] for app in apps]
    for s in said:
        say(s)
    stuck = sum(not s[-1].startswith("certified") for s in said)
    return bool(stuck), f"{stuck} of 3 streams have their spends refused, while gateway-2 would take them"


run(test)
