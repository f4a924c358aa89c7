package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Trust is operator.json, which `keelstone operator rotate` writes. It takes the
// place of the operator's key in config.json.
//
// A thief of that key can sign whatever its owner can, so no message changes whom
// a node obeys. Only a file in the node's folder does.
type Trust struct {
	Version int             `json:"version"`
	Key     proof.PublicKey `json:"operator_key"`
	// FormerKeys are the operator's earlier keys, newest first. They only show
	// that a roster which was stored before the rotation is intact.
	FormerKeys []proof.PublicKey `json:"former_keys"`
}

// Next returns the trust that replaces t's key.
func (t Trust) Next(key proof.PublicKey) Trust {
	return Trust{Version, key, slices.Concat([]proof.PublicKey{t.Key}, t.FormerKeys)}
}

// ReadTrust returns whom the folder obeys now. With no operator.json, that is whom it obeyed before.
func (f *Folder) ReadTrust() (Trust, error) {
	var t Trust
	err := ReadJSON(f.Path(TrustFile), &t)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Trust{Version, f.OperatorKey, f.Trust.FormerKeys}, nil
	case err == nil && !t.Key.Usable():
		return t, fmt.Errorf("%s names no usable key", f.Path(TrustFile))
	}
	return t, err
}

// OpenAnyRoster is OpenRoster for one that a former key may have signed. age is then above zero, and higher for an older key.
//
// A rotation from a folder that missed the last one does not name that one's key. So a roster
// may also be signed by a key that it says has replaced a former one. Anyone can make such a
// roster, as a thief can with a former key, so neither shows more than that it is intact.
func (f *Folder) OpenAnyRoster(signed []byte) (r *roster.Roster, age int, err error) {
	r, err = f.OpenRoster(signed)
	if err == nil {
		return r, 0, nil
	}
	for i, key := range f.Trust.FormerKeys {
		if r, err := roster.Open(signed, f.Network.ID, key[:]); err == nil {
			return r, 2*i + 2, nil
		}
	}
	signer, _ := roster.Unverified(signed).Node(roster.OperatorName)
	replaced := slices.IndexFunc(f.Trust.FormerKeys, func(key proof.PublicKey) bool { return signer.Had(key[:]) })
	if replaced >= 0 && !signer.Had(f.OperatorKey[:]) { // or else it is the trust that is out of date
		if r, err := roster.Open(signed, f.Network.ID, signer.Key); err == nil {
			return r, 2*replaced + 1, nil
		}
	}
	return nil, 0, err
}

// UnderTrust returns a copy of the folder that obeys t. It fails if t is out of date,
// or if none of its keys signed the folder's roster, as when it is another network's.
func (f *Folder) UnderTrust(t Trust) (*Folder, error) {
	if slices.Contains(f.Trust.FormerKeys, t.Key) {
		return nil, fmt.Errorf("%s names a key that has since been replaced", f.Path(TrustFile))
	}
	next := *f
	next.obey(t)
	if err := next.loadRoster(); err != nil {
		return nil, err
	}
	return &next, nil
}

func (f *Folder) obey(t Trust) {
	f.Trust, f.OperatorKey = t, t.Key
	if f.Name == roster.OperatorName {
		f.PublicKey = t.Key
	}
}

// standIn is what a node runs on from a rotation until the new key's first roster.
// Whatever a thief made of the stored roster, the new operator can reach the node.
func (f *Folder) standIn(stored *roster.Roster) *roster.Roster {
	r := stored.Next()
	r.Version = stored.Version
	self, _ := roster.ParseName(f.Name)
	self.Key, self.Instance, self.Address, self.Admin = f.PublicKey[:], f.Instance, f.Listen, f.AdminListen
	if !f.ListedIn(stored) {
		r.Reinstate(self)
	}
	operator := roster.NewNode(roster.Operator, 0, 0)
	operator.Key = ed25519.PublicKey(f.OperatorKey[:])
	if squatter, listed := r.ByKey(operator.Key); listed { // the new key is no secret
		r.Rekey(squatter.Name, NewKey().Public().(ed25519.PublicKey))
	}
	r.Reinstate(operator)
	return r
}
