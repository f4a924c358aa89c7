package node

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/signer"
	"keelstone.example/keelstone/internal/crypto/keyagent"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
	"keelstone.example/keelstone/proof"
)

// retryAgent is how often a node that is starting tries an agent that does not sign.
const retryAgent = 500 * time.Millisecond

// nodeKey is a node's key, once it has been seen to sign.
type nodeKey struct {
	crypto.Signer
	secret proof.Hash
}

// awaitKey reads the key. It waits for one in an agent, which may start later than the node, or need its PIN.
func (n *node) awaitKey(ctx context.Context) (key nodeKey, err error) {
	ctx, stop := context.WithCancel(ctx)
	var depositing sync.WaitGroup
	depositing.Go(func() { // an agent may wait for a person, which is no hang of this program's
		for range loop.Ticks(ctx, keeper.DepositEvery) {
			n.keeper.Deposit(n.noteBeforeStart())
		}
	})
	defer depositing.Wait()
	defer stop()
	for said := ""; ; {
		if key.Signer, err = n.folder.Signer(); err != nil {
			return key, err
		}
		if key.secret, err = signing.Secret(key.Signer); err == nil {
			return key, nil
		}
		if err.Error() != said {
			said = err.Error()
			n.log.Error("waiting for the key's agent", "error", err)
		}
		select {
		case <-time.After(retryAgent):
		case <-ctx.Done():
			return key, ctx.Err()
		}
	}
}

// giveTo puts the key in a loop's environment.
func (k nodeKey) giveTo(env *loop.Env, runner *loop.Runner) {
	linked, ok := k.Signer.(*keyagent.Key)
	if !ok {
		env.Key = k.Signer.(ed25519.PrivateKey)
		return
	}
	cfg, paths := signer.Config{PublicKey: config.PublicKey(linked), Secret: k.secret, Delegate: config.NewKey()}, linked.Sockets()
	if len(paths) == 1 { // votes get a line of their own, in case the agent can serve two
		paths = []string{paths[0], paths[0]}
	}
	for _, path := range paths {
		cfg.Lines = append(cfg.Lines, func(statement []byte, done func(proof.Signature, error)) {
			var signature proof.Signature
			var err error
			runner.Go(func() { signature, err = linked.SignAt(path, statement) }, func() { done(signature, err) })
		})
	}
	env.Agent = signer.Start(*env, cfg)
}
