package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		var help strings.Builder
		args := append(strings.Fields(cmd.CommandPath())[1:], "--help")
		if code := run(t.Context(), args, &help, io.Discard); code != 0 || !strings.Contains(help.String(), "Examples:\n") {
			t.Errorf("%v exits with %d, and prints:\n%s", args, code, &help)
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRoot())
}

func TestMistakesExitWithTheirCodes(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, want := range map[string]int{
		"":                                       exitUsage,
		"bogus":                                  exitUsage,
		"token":                                  exitUsage,
		"token bogus":                            exitUsage,
		"node":                                   exitUsage,
		"status":                                 exitUsage,
		"status --network n extra":               exitUsage,
		"status --network n --bogus":             exitUsage,
		"init --dir d --replicas 2":              exitUsage,
		"init --dir d --shards 0":                exitUsage,
		"init --dir d --round 0s":                exitUsage,
		"init --dir d --base-port 65530":         exitUsage,
		"init --dir d --leaves 5 --import f":     exitUsage,
		"up --dir d --memory-cap lots":           exitUsage,
		"up --dir d --memory-cap 1KiB":           exitUsage,
		"up --dir d --certify-delay -1s":         exitUsage,
		"lookup --network n --state-id 12":       exitUsage,
		"audit --network n --from 2 --to 1":      exitUsage,
		"consistency --network n --from 2":       exitUsage,
		"certifier replace --dir d --seat 7":     exitUsage,
		"move --dir d --node a --host ../b":      exitUsage,
		"status --network missing":               exitError,
		"node missing":                           exitError,
		"init --dir d --import f":                exitUsage,
		"init --dir d --expect-states 1":         exitUsage,
		"split --dir missing --shard 0":          exitError,
		"verify --network missing missing-proof": exitError,
	} {
		var stdout, stderr strings.Builder
		if got := run(t.Context(), append([]string{}, strings.Fields(line)...), &stdout, &stderr); got != want || stderr.Len() == 0 || stdout.Len() > 0 {
			t.Errorf("%q exits with %d, want %d; it prints %q and %q", line, got, want, &stdout, &stderr)
		}
	}
}

func TestUsageErrorsAreJSONAndNameTheCause(t *testing.T) {
	for line, want := range map[string]string{
		"audit --network n --from 010 --to 9":                  "--from 10 is later than --to 9",
		"audit --network n --from 0x10 --to 09":                "--from 16 is later than --to 9",
		"audit --network n --from -1 --to 9":                   "cannot be negative",
		"audit --network n --from 1,000 --to 9":                "want a whole number",
		"audit --network n --from 0 --to 99999999999999999999": "out of range",
		"lookup --network n --state-id 12":                     "64 hex digits",
		"bogus":                                                "unknown command",
	} {
		var stdout bytes.Buffer
		var result struct{ Error string }
		code := run(t.Context(), strings.Fields(line+" --json"), &stdout, io.Discard)
		if err := json.Unmarshal(stdout.Bytes(), &result); err != nil || code != exitUsage || !strings.Contains(result.Error, want) {
			t.Errorf("%q exits with %d and prints %q, want %q", line, code, &stdout, want)
		}
	}
}
