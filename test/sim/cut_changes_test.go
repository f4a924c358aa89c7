package sim

import (
	"fmt"
	"testing"

	"keelstone.example/keelstone/test/quick"
)

func TestEachChangeSurvivesAPowerCutAtEachStep(t *testing.T) {
	quick.Skip(t)
	for cell := range cutChangesGrid {
		kind, step := changeKinds[int(cell)%len(changeKinds)], changeSteps[int(cell)/len(changeKinds)]
		t.Run(fmt.Sprint(kind.name, " when ", step.name), func(t *testing.T) {
			t.Parallel()
			counts := pass(t, CutChanges+1+cell).Counts
			if counts["fault/cut-change/"+kind.name] == 0 || counts["fault/power-loss-everywhere"] == 0 {
				t.Fatalf("the power was not cut during the change: %v", counts)
			}
		})
	}
}
