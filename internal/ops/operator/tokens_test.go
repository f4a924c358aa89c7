package operator

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

func TestNoTokensArePublishedInTheMidstOfAnEdit(t *testing.T) {
	dir := t.TempDir()
	tokens := &Tokens{Master: filepath.Join(dir, "master"), Copies: []string{filepath.Join(dir, "copy")}}
	err := tokens.Edit(t.Context(), func(path string) error {
		written := os.WriteFile(path, []byte("new"), 0o600)
		if err := tokens.Publish(); !errors.Is(err, pidfile.ErrHeld) {
			t.Errorf("another command could have written what it read before: %v", err)
		}
		return written
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A rotation gives such a gateway its name back.
func TestTokensReachAGatewayThatOnlyAStrangerRemoved(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 2})
	next := o.Roster.Next()
	removed, _ := next.Node(roster.GatewayName(1))
	next.Remove(removed.Name)
	signed, err := next.Sign(o.Network.ID, o.Signer)
	check(t, errors.Join(err, config.WriteFile(o.Path(config.RosterFile), signed, 0o644)))

	tokens, err := FindTokens(o.Root)
	check(t, err)
	check(t, tokens.Edit(t.Context(), func(path string) error { return os.WriteFile(path, []byte("new"), 0o600) }))
	if held, _ := os.ReadFile(filepath.Join(o.FolderOf(removed), config.TokensFile)); !bytes.Equal(held, []byte("new")) {
		t.Fatalf("it keeps %q", held)
	}
}

func TestARevocationFailsRatherThanSkipAGatewayThatCannotBeSeen(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1, Hosts: []setup.Host{{Name: "a.test"}}})
	machine := filepath.Join(o.Root, "a.test")
	check(t, errors.Join(os.RemoveAll(machine), os.Symlink(machine, machine))) // every look inside it now fails

	tokens, err := FindTokens(o.Root)
	if err == nil {
		err = tokens.Edit(t.Context(), func(path string) error { return os.WriteFile(path, []byte("new"), 0o600) })
	}
	if err == nil {
		t.Fatal("the change is said to be made")
	}
}
