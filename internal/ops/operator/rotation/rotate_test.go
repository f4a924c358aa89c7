package rotation

import (
	"crypto"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

func TestARotationFillsTheGapsThatOthersLeftAmongCheckers(t *testing.T) {
	own := &roster.Roster{Version: 1, Nodes: withKeys(roster.Members(1, 3, 1))}
	own.Put(withKeys([]roster.Node{roster.NewNode(roster.Checker, 3, 2)})[0])
	f := &findings{own: own, held: own, genesis: proof.EvenCut(1)}
	f.seen.Latest.Cut = f.genesis
	next := f.reclaim(config.Trust{Key: proof.PublicKey(unheldKey())})
	check(t, next.Check())
	if serving := next.ServingCheckers(3); len(serving) != 1 || serving[0].Index != 2 {
		t.Fatalf("seat 3 has the checkers %v", serving)
	}
}

func TestAFolderFromBeforeARotationRenewsNoCertificate(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1, Hosts: []setup.Host{{Name: "a.test"}}})
	check(t, config.WriteJSON(o.Path(config.TrustFile), o.Trust.Next(proof.PublicKey(unheldKey()))))
	check(t, switchKeys(o))
	if _, _, err := o.RenewGateway(roster.GatewayName(0), nil); err == nil {
		t.Fatal("the replaced authority has signed")
	}
}

// shortSigner is a module that refuses long messages.
type shortSigner struct {
	crypto.Signer
	most int
}

func (s shortSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if len(message) > s.most {
		return nil, errors.New("too long")
	}
	return s.Signer.Sign(random, message, options)
}

func TestAKeyThatCannotSignTheRosterChangesNothing(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1})
	body, err := json.Marshal(o.Roster)
	check(t, err)
	if err := chooseKeys(o, shortSigner{config.NewKey(), len(body)}); err == nil || !strings.Contains(err.Error(), "cannot sign") || config.Exists(o.Path(operator.RotationDir)) {
		t.Fatalf("the rotation began: %v", err)
	}
	check(t, checkNewKey(o, shortSigner{config.NewKey(), 2 * len(body)}))
}

// findingsOf returns those of a network at its genesis.
func findingsOf(own, held *roster.Roster) *findings {
	f := &findings{own: own, held: held, genesis: proof.EvenCut(len(own.Shards()) - len(own.Splits))}
	f.seen.Latest.Cut = f.genesis
	return f
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newNetworkFolder opens the operator's folder of a network that does not run.
func newNetworkFolder(t *testing.T, options setup.Options) *operator.Operator {
	t.Helper()
	options.Dir, options.BasePort, options.Shards, options.Replicas, options.Round = t.TempDir(), 9000, 1, 1, time.Second
	options.Archive = t.TempDir()
	_, err := setup.Init(t.Context(), options)
	check(t, err)
	o, err := operator.Open(options.Dir)
	check(t, err)
	t.Cleanup(func() { check(t, o.Close()) })
	return o
}
