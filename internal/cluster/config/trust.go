package config

import (
	"cmp"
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
// A thief of that key can sign whatever its owner can, so no message makes a certifier
// agree to a rotation. Only this file does. Other nodes follow the chain, and need none.
type Trust struct {
	Version int             `json:"version"`
	Key     proof.PublicKey `json:"operator_key"`
	// FormerKeys are the operator's earlier keys, newest first. A certifier
	// agrees to replace only one of those, so an old file approves no return to a stolen key.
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
		return Trust{Version, cmp.Or(f.Trust.Key, f.OperatorKey), f.Trust.FormerKeys}, nil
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
	var err error
	if f.View.Height() > 0 {
		err = next.useUnderTrust(f.View)
	} else {
		err = next.loadRoster()
	}
	if err != nil {
		return nil, err
	}
	return &next, nil
}

// useUnderTrust is Use, unless the trust has no key that the view has heard of.
func (f *Folder) useUnderTrust(v *roster.View) error {
	f.Use(v)
	operator, _ := v.Roster.Node(roster.OperatorName)
	if f.Superseded && !slices.ContainsFunc(f.Trust.FormerKeys, func(key proof.PublicKey) bool { return operator.Had(key[:]) }) {
		return fmt.Errorf("%s names none of the keys that this network's operator has had", f.Path(TrustFile))
	}
	return nil
}

func (f *Folder) obey(t Trust) {
	f.Trust, f.OperatorKey = t, t.Key
	if f.Name == roster.OperatorName {
		f.PublicKey = t.Key
	}
}

// standIn is what a node runs on from when it is given a new key until the chain has that.
// Whatever a thief made of the stored roster, the new operator can reach the node.
func (f *Folder) standIn(stored *roster.Roster) *roster.Roster {
	r := stored.Next()
	r.Version = stored.Version
	self, _ := roster.ParseName(f.Name)
	self.Key, self.Instance, self.Address, self.Admin = f.PublicKey[:], f.Instance, f.Listen, f.AdminListen
	if self.Role != 0 && !f.ListedIn(stored) { // a machine's service is no node
		r.Reinstate(self)
	}
	return r.UnderOperator(f.Trust.Key)
}
