package load

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strconv"

	"keelstone.example/keelstone/test/sim/load/work"
	"keelstone.example/keelstone/test/sim/overlay"
)

// counts names the product's constants that count spends, or their bytes, by folder. The scaled build divides them.
var counts = map[string][]string{
	"internal/shard/flow": {
		"minRoom", "maxRoom", "GatherSpends", "minBatch", "MaxArrivals", "minWindow", "firstRate",
		"defaultMaxRate", "defaultMinStep", "defaultMaxSlice", "MaxWaiters",
	},
	"internal/shard/prove":           {"sharedProofs", "maxLookups", "maxQueuedReads"},
	"internal/shard":                 {"rememberedSpends"},
	"internal/consensus/shardlog":    {"maxRunBytes"},
	"internal/shard/answer":          {"maxUnsent", "maxQueued"},
	"internal/shard/ledger":          {"minBusyRound", "minHintedRound", "readAhead"},
	"internal/gateway/dispatch":      {"spendWindow", "lookupWindow", "owedWindow", "maxLookupBatch", "leaderHandicap", "farHandicap", "maxClaims", "fullBatch", "fullInbox"},
	"internal/gateway/admission":     {"minRate"},
	"internal/shard/admit":           {"quietRate", "maxDeposit"},
	"internal/certifier/check/stash": {"maxUnwritten", "earlyBytes"},
}

// shares names the constants that give what one spend takes. The scaled build multiplies them.
var shares = map[string][]string{
	"internal/shard/flow":  {"memoryPerWeight"},
	"internal/shard/prove": {"proofInterval"},
}

// costs are the functions that take most of a server's time, each with the statement that counts it.
// Spends are not really signed, which would take most of the simulation's own time.
var costs = []struct{ folder, function, statement string }{
	{"internal/crypto/sigcheck", "func checkSpends(", `if true {
		for i, spend := range batch.All() {
			ids[i], ok[i] = spend.StateID(), spend.Payload()[0] != ` + strconv.Itoa(forgedMark) + `
			charge(1, costOfSignature)
		}
		return
	}`},
	{"internal/store/tree", "func (b *builder) apply(", "charge(len(leaves), costOfInsert)"},
	{"internal/store/tree", "func (s *Snapshot) Prove(", "charge(1, costOfProof)"},
	{"internal/shard/answer", "func (p *Replies) Prove(", "charge(1, costOfAnswer)"},
	{"proof/witness", "func (r *Round) Step(", "charge(len(leaves), costOfCheck)"},
}

const chargeFile = `package %s
import "keelstone.example/keelstone/test/sim/load/work"
const costOfSignature, costOfInsert, costOfProof, costOfAnswer, costOfCheck = work.Signature, work.Insert, work.Proof, work.Answer, work.Check
var charge = work.Add
`

// Edits returns the edits that scale the product, and an error for each name that it no longer has.
func Edits(root string) (edits []overlay.Edit, err error) {
	add := func(folder string, find func(*overlay.Package) (overlay.Edit, error)) {
		p, failed := overlay.Parse(root, folder)
		var edit overlay.Edit
		if failed == nil {
			edit, failed = find(p)
		}
		if err = errors.Join(err, failed); failed == nil {
			edits = append(edits, edit)
		}
	}
	for format, table := range map[string]map[string][]string{"max(1, (%s)/": counts, "((%s)*": shares} {
		for folder, names := range table {
			for _, name := range names {
				add(folder, func(p *overlay.Package) (overlay.Edit, error) {
					return p.Constant(name, format+strconv.Itoa(work.Scale)+")")
				})
			}
		}
	}
	for _, c := range costs {
		add(c.folder, func(p *overlay.Package) (overlay.Edit, error) { return p.Prepend(c.function, c.statement) })
		add(c.folder, func(p *overlay.Package) (overlay.Edit, error) {
			return overlay.Edit{File: c.folder + "/simulation_work.go", New: fmt.Sprintf(chargeFile, p.Name)}, nil
		})
	}
	return edits, err
}

// Binary is the path of a scaled build.
type Binary string

// Build builds the worker command with the edits.
func (b Binary) Build(edits []overlay.Edit) error {
	return overlay.BuildCommand(string(b), "test/sim/load/worker", edits)
}

// Run runs one scenario in a process of its own. If log is not nil, it gets the nodes' logs and a line for each second.
func (b Binary) Run(name string, seed uint64, log io.Writer) (report Report, err error) {
	var stderr bytes.Buffer
	worker := exec.Command(string(b), "-seed", strconv.FormatUint(seed, 10), "-log="+strconv.FormatBool(log != nil), name)
	worker.Stderr = &stderr
	if log != nil {
		worker.Stderr = log
	}
	out, err := worker.Output()
	if err != nil {
		return report, fmt.Errorf("%w: %.2000s", err, stderr.String())
	}
	return report, json.Unmarshal(out, &report)
}
