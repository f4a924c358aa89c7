package main

import (
	"context"
	"encoding/json"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// checkArchive has a mirror verify every round and signature that the faults left in
// the archive. It must reach the root of the last round that the checker read back.
func (e *episode) checkArchive() {
	c := e.probes.connect(e.probes.network.Gateways, e.Patience)
	defer c.Close()
	want, err := c.Round(context.Background(), e.report.Rounds)
	e.must(err)
	out := e.MustRun("mirror", "--json", "--network", e.File(), "--archive", e.Path("archive"), "--dir", e.Path("mirror"),
		"--to", fmt.Sprint(want.Round), "--timeout", e.Patience.String())
	var got struct{ Root proof.Hash }
	e.must(json.Unmarshal([]byte(out.Stdout), &got))
	if got.Root != want.Root {
		e.Fatalf("round %d has the root %v, and the mirror says %s", want.Round, want.Root, out.Stdout)
	}
	e.logf("the mirror says %s", out.Stdout)
}
