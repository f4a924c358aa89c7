// Package recovery is `keelstone recover`, which brings back shards that have lost every replica.
// [Recover] lists the steps. Two packages under this one do the work:
//
//	lostdata  finds the shards' leaves and rounds, checks them, and completes the archive
//	newlog    has the committee suspend the shards, and certify a restart of their logs
//
// On the servers, certifier/check/kept holds what the archive lacks, and shard/load fills each new replica.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/recovery/lostdata"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// Loss says what to recover, and with what.
type Loss struct {
	Shards []uint16 // nil for all
	// Hosts are the machines for the new replicas. If nil, each takes its predecessor's address.
	Hosts []setup.Host
	// Backups are files, each of a different shard.
	Backups []string
	// Without names replicas of other shards, and former archives, that the operator says have no later round than the certifiers.
	Without []string
	// GiveUpAfter, if set, is the operator's word that the rounds after this one are lost. It must be the archive's last whole round.
	GiveUpAfter uint64
	// Token lets the gateways take those rounds' spends again.
	Token string
}

// Recovered is a finished recovery.
type Recovered struct {
	Shards   []uint16
	Replicas []roster.Node
	Latest   chain.Block
	GivenUp  *GivenUp // nil unless rounds were
}

// recovery is one run of Recover.
type recovery struct {
	*operator.Operator
	Loss
	request string                // see Change.Request
	placed  map[string]setup.Host // by replica
	data    *lostdata.Search
	client  newlog.Client
	draft   *operator.Draft // the last that it has committed
	// silent are other shards that have no leader, and whose leaves may be lost too.
	silent []uint16
	// all is set if the command names no shards, and suspended if a certifier may have suspended them.
	all, suspended bool
	holders        map[string]uint64 // the newest round that each has shown: see hearHolders
	givenUp        *GivenUp          // nil without GiveUpAfter
	held           []string          // the certifiers that may still need `resume`
	keyless        map[string]bool   // an earlier run's replicas whose machines have lost their keys
}

// Recover brings back shards that have lost every replica, and waits until they take spends.
//
//  1. The certifiers say that the shards are silent, and which round is the newest.
//  2. Their leaves are found and checked against it, and the archive is completed.
//  3. Five certifiers suspend them. One roster then gives them new replicas, and asks for a restart of their logs.
//  4. A certified round makes the restart, and the archive is completed up to it.
//  5. The new replicas load themselves from the archive.
//
// Until the third step, the network has not been changed.
func Recover(ctx context.Context, o *operator.Operator, loss Loss) (Recovered, error) {
	result, err := recoverOnce(ctx, o, loss)
	if err != nil || loss.Shards != nil {
		return result, err
	}
	// The round that ends a split may have been only locked when everything was lost.
	born := slices.DeleteFunc(shardsIn(result.Latest.Cut), func(shard uint16) bool { return slices.Contains(result.Shards, shard) })
	if len(born) == 0 {
		return result, nil
	}
	o.Say(fmt.Sprintf("a split has ended meanwhile, so shard %d is recovered next", born[0]))
	more, err := recoverOnce(ctx, o, Loss{Shards: born, Hosts: loss.Hosts, Without: loss.Without})
	return Recovered{slices.Concat(result.Shards, more.Shards), slices.Concat(result.Replicas, more.Replicas), more.Latest, result.GivenUp}, err
}

func recoverOnce(ctx context.Context, o *operator.Operator, loss Loss) (result Recovered, err error) {
	if loss.Hosts != nil {
		if err := o.CheckPlaces("--hosts", loss.Hosts...); err != nil {
			return result, err
		}
	}
	r := &recovery{Operator: o, Loss: loss, request: fmt.Sprintf("recover {%v %v %v}", loss.Shards, loss.Hosts, loss.Backups), holders: map[string]uint64{}}
	if loss.GiveUpAfter > 0 {
		r.request += fmt.Sprint(" after ", loss.GiveUpAfter)
	}
	o.Ask(r.request)
	survey, err := o.Settle(ctx)
	if err != nil {
		return result, err
	}
	earlier := o.UnreportedRecovery(survey)
	r.askAfter(ctx, survey, earlier)
	r.suspended = o.MayBeSuspended()
	err = r.chooseShards(survey, earlier)
	if err == nil {
		err = r.open(ctx)
	}
	defer o.ForgetSuspension()
	if err != nil {
		return result, errors.Join(err, r.callOff(ctx))
	}
	defer func() { err = errors.Join(err, r.data.Close()) }()

	r.held = survey.Held
	r.client.Waiting = func(what string) { advising(r.Waiting, r.held)(what) }
	if err := r.begin(ctx, survey, earlier); err != nil {
		return result, err
	}
	if err := r.enact(ctx); err != nil {
		return result, err
	}
	result.Latest, err = r.awaitReplicas(ctx)
	if err := cmp.Or(err, r.storeReached(result.Latest.Header.Round)); err != nil {
		return result, err
	}
	result.Shards, result.Replicas, result.GivenUp = r.Shards, r.replicas(), r.givenUp
	return result, sudo.RemoveAll(r.journalDir())
}

// awaitReplicas is the last step. It says which replicas it waits for, and returns the newest round.
func (r *recovery) awaitReplicas(ctx context.Context) (latest chain.Block, err error) {
	waiting, laggards := r.Waiting, ""
	defer func() { r.Waiting = waiting }()
	r.Waiting = func(what string) { waiting(what + laggards) }
	const loading = "the new replicas to start, and to load their leaves"
	err = r.Follow(ctx, loading, func(s *operator.Survey) (string, error) {
		latest, laggards = s.Latest, r.laggards(s)
		switch {
		case !r.allServe(s):
			return loading, nil
		case r.givenUp != nil: // before the receipt goes, so that a run which fails here can be resumed
			laggards = ""
			return "", r.resend(ctx)
		}
		return "", nil
	})
	if err != nil {
		err = fmt.Errorf("%w%s", err, laggards)
	}
	return latest, err
}

// laggards ends a message with how each new replica stands that is not ready.
func (r *recovery) laggards(s *operator.Survey) (text string) {
	for _, n := range r.replicas() {
		switch {
		case s.Ready[n.Name]:
		case s.Current[n.Name]:
			text += fmt.Sprintf("; %s runs and is not ready (its log says why)", n.Name)
		default:
			text += fmt.Sprintf("; %s does not answer at %s", n.Name, n.Address)
		}
	}
	return text
}

// allServe reports whether most replicas of each lost shard are ready.
func (r *recovery) allServe(s *operator.Survey) bool {
	for _, shard := range r.Shards {
		replicas := r.Roster.Replicas(shard)
		if 2*s.CountReady(replicas, "") <= len(replicas) {
			return false
		}
	}
	return true
}

func (r *recovery) replicas() (replicas []roster.Node) {
	for _, shard := range r.Shards {
		replicas = append(replicas, r.Roster.Replicas(shard)...)
	}
	return replicas
}

// journalDir is the folder of the rounds that the command has had certified.
func (r *recovery) journalDir() string { return filepath.Join(r.Path(operator.RecoveryDir), "restart") }

// enact is the fourth step.
func (r *recovery) enact(ctx context.Context) error {
	if err := sudo.MkdirAll(r.journalDir(), 0o700); err != nil {
		return err
	}
	if err := errors.Join(config.SyncDir(r.Path(operator.RecoveryDir)), config.SyncDir(r.Dir)); err != nil {
		return err
	}
	r.client.Check = r.checkForward
	rounds, err := r.client.Enact(ctx, disk.OS(r.journalDir()), func(block chain.Block) error { return r.secure(ctx, block) })
	if errors.Is(err, newlog.ErrSuperseded) {
		return errors.Join(fmt.Errorf("%w: run this command again", err), r.ForgetOwn())
	}
	if err != nil {
		return err
	}
	operator.CrashPoint("restarted")
	for _, round := range rounds {
		if err := round.Verify(r.Verifier); err != nil { // for the sake of any handover
			return err
		}
	}
	newest := rounds[len(rounds)-1].Header.Round
	if err := r.storeReached(newest); err != nil {
		return err
	}
	if err := r.data.Complete(ctx, rounds); err != nil {
		return err
	}
	r.Say(fmt.Sprintf("the restart is certified, as of round %d", newest))
	operator.CrashPoint("archived")
	return r.data.Forget()
}
