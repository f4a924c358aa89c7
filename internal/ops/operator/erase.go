package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// firstRoundPatience is how long a replacement waits for the new committee's first round, in order to erase the old key.
const firstRoundPatience = 10 * time.Second

// AwaitFirstRound gives the committee in force a while to certify a round. The replacement stands either way.
func (o *Operator) AwaitFirstRound(ctx context.Context) {
	giveUp := time.Now().Add(firstRoundPatience + 2*o.Network.RoundLength)
	for ; o.working < o.Verifier.Epoch(); time.Sleep(PollEvery) {
		if ctx.Err() != nil || time.Now().After(giveUp) {
			o.Say("the old key stays until the new committee has certified a round: `keelstone roster publish` then erases it")
			return
		}
		o.Waiting("waiting for the new committee's first round")
		o.Canvass(ctx, o.Roster.Certifiers())
	}
}

// eraseRetiredKeys deletes, from the folders that lie here, the certifiers' keys that this command has
// seen to be retired. Every command does, since a seat may pass after `certifier replace` has ended.
func (o *Operator) eraseRetiredKeys() {
	if o.working == 0 {
		return
	}
	dirs := nodeFolders(o.Root)
	retired, _ := os.ReadDir(filepath.Join(o.Root, setup.RetiredDir)) // what cannot be listed holds none
	for _, e := range retired {
		dirs = append(dirs, filepath.Join(o.Root, setup.RetiredDir, e.Name()))
	}
	for _, dir := range dirs {
		if !strings.HasPrefix(filepath.Base(dir), roster.Certifier.String()) {
			continue
		}
		path := filepath.Join(dir, config.KeyFile)
		switch erased, err := config.EraseRetiredKey(dir, o.Verifier, o.working); {
		case erased:
			o.Say(fmt.Sprintf("erased the retired key %s: destroy any copy of it, and any backup that has it", path))
		case errors.Is(err, config.ErrRetiredInModule):
			o.Say(fmt.Sprintf("%s: %v, and then delete the file", path, err))
		case err != nil && filepath.Base(filepath.Dir(dir)) == setup.RetiredDir: // the others may be closed to this user
			o.Say(fmt.Sprintf("if %s has left office, destroy it yourself (%v)", path, err))
		}
	}
}
