package upgrade

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
	"keelstone.example/keelstone/proof"
)

const script = "#!/bin/sh\necho '{\"name\": \"../v2\", \"protocol\": 2}'\n"

// waits stays as a spare.
const waits = "#!/bin/sh\n[ $1 = upgrade ] || exec cat <&3\n" + script

func newFolder(t *testing.T) *config.Folder {
	key := config.NewKey()
	f := &config.Folder{Dir: t.TempDir(), Network: new(proof.Network), Roster: &roster.Roster{Nodes: roster.Members(1, 1, 1)}}
	f.Name, f.PublicKey = "certifier-0", config.PublicKey(key)
	if err := config.WriteKey(f.Path(config.KeyFile), key); err != nil {
		t.Fatal(err)
	}
	return f
}

func stage(t *testing.T, program string, folders []*config.Folder) (roster.Program, error) {
	return Stage(t.Context(), strings.NewReader(program), sha256.Sum256([]byte(program)), folders)
}

func TestAFileWithAnotherHashIsNeitherRunNorStaged(t *testing.T) {
	folder, ran := newFolder(t), t.TempDir()+"/ran"
	_, err := Stage(t.Context(), strings.NewReader(script+"touch "+ran+"\n"), sha256.Sum256([]byte(script)), []*config.Folder{folder})
	if left, _ := os.ReadDir(programsOf(folder)); err == nil || len(left) > 0 || config.Exists(ran) {
		t.Errorf("it left %v, ran: %t, and the error is %v", left, config.Exists(ran), err)
	}
}

func TestANodeRunsOnlyTheBytesThatItsOwnKeyStaged(t *testing.T) {
	own, other := newFolder(t), newFolder(t)
	p, err := stage(t, script, []*config.Folder{own})
	path, errFind := find(own, p)
	if err := errors.Join(err, errFind, os.CopyFS(programsOf(other), os.DirFS(programsOf(own)))); err != nil || len(Staged(own)) != 1 {
		t.Fatal(Staged(own), err)
	}
	if _, err := find(other, p); err == nil || Staged(other) != nil {
		t.Error("a program that came with the folder counts as staged")
	}
	if err := os.WriteFile(path, []byte(script+"exit\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := find(own, p); err == nil {
		t.Error("a file that has changed counts as staged")
	}
}

func TestAProgramThatCannotRunEveryFolderIsStagedInNone(t *testing.T) {
	folders := []*config.Folder{newFolder(t), newFolder(t)}
	for program, words := range map[string]string{
		"":                         "exec format error",
		"#!/bin/sh\n":              "not Keelstone",
		"#!/bin/sh\nkill -KILL $$": "killed",
		script + "[ $3 != " + folders[1].Dir + " ] || { echo no room >&2; exit 1; }": "no room",
	} {
		_, err := stage(t, program, folders)
		if left, _ := os.ReadDir(programsOf(folders[0])); err == nil || !strings.Contains(err.Error(), words) || len(left) > 0 {
			t.Errorf("%q left %v, and the error is %v", program, left, err)
		}
	}
}

func TestANodeLeavesJustAfterItsRoundOrOnceRoundsStop(t *testing.T) {
	const never = 60 * time.Second
	for name, c := range map[string]struct {
		lastRound uint64 // one comes each second
		crashed   bool
		want      time.Duration
	}{
		"rounds go on":                    {100, false, 5500 * time.Millisecond},
		"the others left first":           {4, false, 6 * time.Second},
		"it crashed on every node":        {100, true, never},
		"it crashed, and this node alone": {0, true, retryCrashed},
	} {
		var timing timing
		var at time.Duration
		for at < never && !timing.due(roster.Release{Round: 5}, min(uint64(at/time.Second), c.lastRound), time.Second, c.crashed, time.Unix(0, int64(at))) {
			at += 50 * time.Millisecond
		}
		if at != c.want {
			t.Errorf("%s: it leaves after %v, want %v", name, at, c.want)
		}
	}
}

func TestAGatewayThatHasMissedASwitchLeavesAtOnce(t *testing.T) {
	folder := newFolder(t)
	folder.Name, folder.Network.RoundLength = "gateway-0", time.Hour
	p, errStage := stage(t, waits, []*config.Folder{folder})
	node, errJoin := keeper.Join(t.Context(), nil, nil)
	if err := errors.Join(errStage, errJoin); err != nil {
		t.Fatal(err)
	}
	defer node.Prepare("")
	for _, served := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		f := NewFollower(Config{
			Folder: folder, Keeper: node, Log: slog.New(slog.DiscardHandler),
			Release: func() roster.Release { return roster.Release{Program: p, Round: 9} },
			Round:   func() uint64 { cancel(); return 0 }, // so that it looks only once
		})
		if served {
			f.NoteServing()
		}
		if path := f.Follow(ctx); (path == "") != served {
			t.Errorf("served is %t, and it leaves to %q: %s", served, path, f.Need())
		}
	}
}
