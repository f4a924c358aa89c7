package meters

import (
	"strings"
	"testing"
)

// Under the name of a rate, this ceiling was read as what the shard served.
func TestTheCeilingOnAdmissionIsExportedAsALimit(t *testing.T) {
	if described := AdmitLimit.Desc().String(); !strings.Contains(described, `"keelstone_aggregator_admit_limit"`) {
		t.Error(described)
	}
}
