package fence

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// File holds a certifier's claims and marks.
const File = recordsFile

// Inspect checks the checksums and signatures of a certifier's stored claims and marks.
func Inspect(files disk.FS, network proof.Hash, nodes *roster.Roster, report disk.Report) {
	disk.InspectFile(files, suspensionFile, report)
	records, err := parseRecords(disk.InspectCell(files, recordsFile, report))
	if err != nil {
		report(recordsFile, err)
	}
	for _, r := range records {
		errs := []error{nil, r.Mark.Verify(network, nodes, r.Claim.Shard)}
		if r.Claim != (Claim{Shard: r.Claim.Shard, Term: r.Claim.Term}) { // see dropVoidClaims
			errs[0] = r.Claim.Verify(network, nodes)
		}
		if err := errors.Join(errs...); slices.ContainsFunc(errs, roster.Forged) {
			report(recordsFile, fmt.Errorf("shard %d: %w", r.Claim.Shard, err))
		}
	}
}
