"""Two gates share a store that has `Has`. North's last read fails once, after it has removed its record, so it stays shut and says
undecided. The holder goes to south, which says "used at north" of a ticket that nobody was admitted on, however often it is scanned.
docs/integrating.md promises "admitted" after an error at any step. CONTROL=1 fails north's first read instead."""

import subprocess

from harness.gate import CONTROL, SDKS, Net, gobuild, need, node, run, say, spawn

# Each reads "TICKET GATE N" a line, fails the Nth Has of that scan, and prints the verdict.
GO = r"""package main
import ("bufio"; "context"; "crypto/ed25519"; "crypto/sha256"; "errors"; "fmt"; "os"
 "keelstone.example/keelstone/client"; "keelstone.example/keelstone/client/gate"; "keelstone.example/keelstone/proof")
type table struct { names map[string]bool; fail int }
func (t *table) Add(name string) error { t.names[name] = true; return nil }
func (t *table) Take(name string) (bool, error) { defer delete(t.names, name); return t.names[name], nil }
func (t *table) Has(name string) (bool, error) {
 if len(name) > 8 && name[len(name)-8:] == ".doubted" { if t.fail--; t.fail == 0 { return false, errors.New("database is locked") } }
 return t.names[name], nil
}
func main() {
 network, err := proof.LoadNetwork(os.Args[1]); if err != nil { panic(err) }
 c, err := client.New(network, client.Options{}); if err != nil { panic(err) }
 t := &table{names: map[string]bool{}}
 for in := bufio.NewScanner(os.Stdin); in.Scan(); {
  var ticket, name string; fmt.Sscan(in.Text(), &ticket, &name, &t.fail); seed := sha256.Sum256([]byte(ticket))
  d, _ := gate.Gate{Client: c, Name: name, Scans: t}.Admit(context.Background(), ed25519.NewKeyFromSeed(seed[:]), seed); fmt.Println(d.Verdict)
 }
}"""
TS = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs"; import readline from "node:readline";
const client = new k.Client(k.parseNetwork(fs.readFileSync(process.argv[2]))), names = new Set(); let fail = 0;
const table = { async add(name) { names.add(name); }, take: async (name) => names.delete(name),
  async has(name) { if (name.endsWith(".doubted") && --fail === 0) throw new Error("database is locked"); return names.has(name); } };
for await (const line of readline.createInterface({ input: process.stdin })) {
  const [ticket, name, n] = line.split(" "), seed = k.hashOf(ticket); fail = Number(n);
  console.log(await new k.Gate(client, name, table).admit(new k.OwnerKey(Buffer.from(seed, "hex")), seed).then((d) => d.verdict, () => "undecided"));
}
"""


def test():
    app = gobuild(GO)
    net = Net("--replicas", 1, "--round", "250ms").up()
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    wrong = []
    for sdk in SDKS:
        p = spawn(app, net.file, text=True, **pipes) if sdk == "Go" else node("gate.mjs", TS, net.file, **pipes)

        def scan(name, fail=0):
            print(sdk, name, fail, file=p.stdin, flush=True)
            return p.stdout.readline().strip()

        need(scan("north", 1 if CONTROL else 2) == "undecided", "the read did not fail")
        south = [scan("south"), scan("south")]
        say(sdk, "north: undecided; south:", south, "; north again:", scan("north"))
        if "admit" not in south:
            wrong.append(sdk)
    return bool(wrong), f"an unused ticket is called used: {wrong}" if wrong else "south admitted the ticket"


run(test)
