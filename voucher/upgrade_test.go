package voucher

import (
	"crypto"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

func TestTheSixthReleasesWalletsOpenWholeAndSettle(t *testing.T) { settleStored(t, "release6") }

func TestTheSeventhReleasesWalletsOpenWholeAndSettle(t *testing.T) { settleStored(t, "release7") }

// settleStored opens the stores that a release's library wrote, some through its own faults. Its network's
// spends are in this one's genesis, so every deal stands as it did, and the wallets keep their keys.
func settleStored(t *testing.T, release string) {
	dir := must(filepath.Abs(filepath.Join("testdata", release)))
	var file struct {
		Terms   Terms
		Wallets []struct {
			Name, Chip        string
			Seed              proof.Hash
			Store, Backup     map[string][]byte
			Balance           uint64
			History, Receipts int // of all its vouchers, and of all its deals
		}
	}
	want(t, json.Unmarshal(must(os.ReadFile(dir+"/wallets.json")), &file), nil)
	spent := strings.Fields(string(must(os.ReadFile(dir + "/spent.csv"))))[1:]
	inTown(t, func(n *town) {
		original := must(client.New(must(proof.LoadNetwork(dir+"/network.json")), client.Options{Dial: noSignal}))
		defer original.Close()
		n.awaitRound(20) // past the abandoned swap's last round
		for _, old := range file.Wallets {
			config, backup := Config{Client: original, Seed: Seed(old.Seed)}, &memory{records: old.Backup}
			if block, _ := pem.Decode([]byte(old.Chip)); block != nil {
				config.Chip = must(x509.ParsePKCS8PrivateKey(block.Bytes)).(crypto.Signer)
			}
			for _, config.Store = range []Store{&memory{records: old.Store}, newMemory()} { // the second is restored from what the first leaves
				w := must(Open(n.ctx, config))
				w.client = n.client
				open, err := w.SyncWith(n.ctx, backup)
				history, receipts := 0, len(must(w.Receipts(n.ctx)))
				for _, v := range w.Vouchers() {
					history += v.History
				}
				open += len(storeOf(w).named(openRecord)) + len(backup.named(openRecord))
				if err != nil || open > 0 || w.Balance(file.Terms) != old.Balance || history != old.History || receipts != old.Receipts {
					n.Errorf("%s: %d open, a balance of %d, histories of %d, %d receipts, and the error %v", old.Name, open, w.Balance(file.Terms), history, receipts, err)
				}
			}
		}
	}, "--replicas", "1", "--import", dir+"/spent.csv", "--expect-states", strconv.Itoa(len(spent)), "--expect-spend", spent[0])
}
