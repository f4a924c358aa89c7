package rosters

import (
	"errors"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A disk fills between the two writes, and stays full. Whatever a start may then sign must be in both files.
func TestVotesThatOnlyOneFileHasAreNeverSigned(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	for _, away := range []string{"", File, SpareFile} {
		env, files := r.hosts[0].Env, disk.NewMem()
		env.FS = files
		if err := writeVotes(files, wire.Pack(fileVersion, state{Promise: 1})); err != nil {
			t.Fatal(err)
		}
		room := 1 // files
		files.SetHook(func(op disk.Op, name string) error {
			if op == disk.OpCreate && strings.HasPrefix(name, File) {
				if room--; room < 0 {
					return disk.ErrFull
				}
			}
			return nil
		})
		if err := writeVotes(files, wire.Pack(fileVersion, state{Promise: 2})); !errors.Is(err, disk.ErrFull) {
			t.Fatalf("the second write gave %v", err)
		}
		files.FailReads(func(name string, _ int64) bool { return name == away })
		f, err := openFile(env, nil)
		if files.FailReads(nil); err != nil && away == File {
			continue
		} else if err != nil {
			t.Fatalf("it does not start on a full disk: %v", err)
		}
		for _, name := range []string{File, SpareFile} {
			var stored state
			data, err := disk.ReadFile(files, name)
			if err = errors.Join(err, wire.Unpack(fileVersion, data, &stored)); err != nil || stored.Promise < f.synced.Promise {
				t.Errorf("with %q away it would sign promise %d, and %s has %d (%v)", away, f.synced.Promise, name, stored.Promise, err)
			}
		}
	}
}
