package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
)

// A copy that has no stamp of its own leaves the present one in place. So a stamp's second line names a round that the
// ballot file has synced. That line is never synced itself: a power cut leaves an earlier one, which is as true.

func roundLine(round uint64) string { return fmt.Sprintf("%020d\n", round) }

// readStamp returns a stamp's first line, and its round. Those of earlier releases name none.
func readStamp(dir string) (identity string, round uint64, err error) {
	text, err := os.ReadFile(filepath.Join(dir, stampFile))
	identity, rest, _ := strings.Cut(string(text), "\n")
	if err == nil && strings.HasSuffix(rest, "\n") {
		round, _ = strconv.ParseUint(strings.TrimSpace(rest), 10, 64) // a line that damage has spoiled names none
	}
	return identity + "\n", round, err
}

// stampRound writes in place, as it follows every round.
func stampRound(dir string, round uint64) error {
	identity, _, err := readStamp(dir)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(dir, stampFile), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte(roundLine(round)), int64(len(identity)))
	return errors.Join(err, f.Close())
}

// unstampIfBehind removes a stamp that is later than the ballot file, so that the data
// still counts as a copy once it has learned later rounds from its peers.
func unstampIfBehind(f *config.Folder, env loop.Env) error {
	_, stamped, _ := readStamp(f.Path(config.DataDir)) // one that cannot be read counts as a copy's anyway
	stored, known := certifier.StoredRound(env)
	if !known || stored >= stamped {
		return nil
	}
	env.Log.Warn("this certifier's data is older than its stamp, so it counts as a copy", "round", stored, "stamped", stamped)
	return unstamp(f)
}
