package recovery

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// A run that resumes another takes no look. If it forgot the other silent shards, it
// could have a locked round certified without having found their leaves. If it forgot
// the round, it could have that certified again by certifiers that have gone back.
func TestAResumedRecoveryRemembersTheRoundAndWhichShardsWereSilent(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	root := t.TempDir()
	_, err := setup.Init(t.Context(), setup.Options{Dir: root, BasePort: 9000, Shards: 2, Replicas: 1, Gateways: 1, Round: time.Second})
	must(err)
	o, err := operator.Open(root)
	must(err)
	defer func() { must(o.Close()) }()
	newRun := func() *recovery {
		return &recovery{Operator: o, Loss: Loss{Shards: []uint16{0}}, request: "recover 0", holders: map[string]uint64{}}
	}

	first := newRun()
	must(first.open(t.Context()))
	first.silent = []uint16{0, 1}
	first.noteHolder(earlierAnswer, 40)
	d, err := first.plan(t.Context(), []roster.Restart{{Shard: 0, At: proof.Position{Term: 9, Index: 9}}})
	must(err)
	must(o.Commit(d))

	var stored struct {
		Changes []operator.Change `json:"changes"`
	}
	receipts, err := os.ReadFile(o.Path("unreported.json"))
	must(errors.Join(err, json.Unmarshal(receipts, &stored)))
	pending := &stored.Changes[0]
	second := newRun()
	must(second.chooseShards(&operator.Survey{Sighting: operator.Sighting{Latest: o.Genesis}}, pending))
	if !slices.Equal(second.Shards, first.Shards) || !slices.Equal(second.silent, first.silent) {
		t.Errorf("it recovers %v, and takes %v to be silent", second.Shards, second.silent)
	}
	other, later := newRun(), newRun()
	other.request = "recover 0 from an older backup"
	must(other.chooseShards(&operator.Survey{Sighting: operator.Sighting{Latest: o.Genesis}}, pending))
	must(o.Abandon()) // as any other change does
	must(later.chooseShards(&operator.Survey{Sighting: operator.Sighting{Latest: o.Genesis}}, nil))
	for which, run := range map[string]*recovery{"the same command": second, "another": other, "one after another change": later} {
		for round, refused := range map[uint64]bool{39: true, 40: false} {
			var look newlog.Outlook
			look.Latest.Header.Round = round
			if err := run.checkForward(&look); (err != nil) != refused {
				t.Errorf("the first run saw round 40, and certifiers at round %d get from %s: %v", round, which, err)
			}
		}
	}
}
