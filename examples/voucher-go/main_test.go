package main

import (
	"bytes"
	"log"
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

func TestItPrintsWhatTheReadmeSays(t *testing.T) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		nodes := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--round", "250ms", "--replicas", "1", "--archive", "none"}})
		var out bytes.Buffer
		run(t.Context(), must(proof.LoadNetwork(nodes.File())), log.New(&out, "", 0))
		if !strings.Contains(string(must(os.ReadFile("../README.md"))), "```text\n"+out.String()+"```") {
			t.Errorf("it printed:\n%s", &out)
		}
	})
}
