package cli

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/proof"
)

// olderOwner owns the states of an older system. Its state n has the source hash(n), and the payload hash(n+1).
var olderOwner, _ = proof.NewOwner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public())

func olderID(n int) proof.Hash {
	source, _ := proof.ParseHash(hash(n))
	return olderOwner.StateID(source)
}

func olderSpend(n int) string { return fmt.Sprintf("%s,%s,%s", olderOwner, hash(n), hash(n+1)) }

func TestAnImportMustMatchWhatTheOlderSystemSays(t *testing.T) {
	const states = 37
	list := func(header string, rows int, row func(n int) string) string {
		text := header + "\n"
		for n := range rows {
			text += row(n) + "\n"
		}
		return text
	}
	withNote := func(n int) string { return olderSpend(n) + "," + hash(1000+n) }
	const header = "owner,source,payload"
	expect := fmt.Sprintf("--expect-states %d --expect-spend %s", states, olderSpend(3))
	for name, c := range map[string]struct {
		list, flags string
		code        int
		says        string
	}{
		"whole":                  {list(header, states, olderSpend), expect, 0, ""},
		"whole, with repeats":    {list(header, 2*states, func(n int) string { return olderSpend(n % states) }), expect, 0, ""},
		"true state IDs":         {list("state_id,payload", states, func(n int) string { return fmt.Sprint(olderID(n), ",", hash(n+1)) }), expect + " --trust-state-ids", 0, ""},
		"cut between rows":       {list(header, 29, olderSpend), expect, exitError, "fewer than the 37"},
		"repeats hide no cut":    {list(header, states, func(n int) string { return olderSpend(n % 29) }), expect, exitError, "fewer than the 37"},
		"rows since the count":   {list(header, 41, olderSpend), expect, exitError, "more than the 37"},
		"every row is shifted":   {list("owner,note,source,payload", states, withNote), expect, exitError, "--expect-spend"},
		"the wrong payloads":     {list("owner,source,note,payload", states, withNote), expect, exitError, "payload column"},
		"sources as state IDs":   {list("state_id,payload", states, func(n int) string { return hash(n) + "," + hash(n+1) }), expect + " --trust-state-ids", exitError, "lacks the state"},
		"no such file":           {"", expect + " --import missing", exitError, "missing"},
		"nothing to compare":     {list(header, states, olderSpend), "", exitUsage, "--expect-states"},
		"only the count":         {list(header, states, olderSpend), "--expect-states 37", exitUsage, "--expect-spend"},
		"a spend with two parts": {list(header, states, olderSpend), "--expect-states 37 --expect-spend " + hash(1) + "," + hash(2), exitUsage, "OWNER,SOURCE,PAYLOAD"},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			u.check(os.WriteFile(u.path("spent.csv"), []byte(c.list), 0o644))
			run := u.start("init --dir net --archive none --import spent.csv %s", c.flags)
			code, said := run.wait(), run.Stderr.String()
			if code != c.code || !strings.Contains(said, c.says) || strings.Contains(said, " 29 ") || strings.Contains(said, " 41 ") {
				u.Errorf("exit code %d and %q; want %d and %q, without the list's own count", code, said, c.code, c.says)
			}
			if left, _ := os.ReadDir(u.path("net")); (len(left) > 0) != (c.code == 0) {
				u.Errorf("it left %v", left)
			}
		})
	}
}
