package access

import (
	"bytes"
	"reflect"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// A Grant names something that an operator can revoke: a token, a maker's key, or a maker's device.
type Grant string

const devicePrefix = "device "

func tokenGrant(t Token) Grant           { return Grant("token " + t.Hash.String()) }
func keyGrant(key proof.PublicKey) Grant { return Grant("key " + key.String()) }
func deviceGrant(maker, id string) Grant { return Grant(devicePrefix + maker + " " + id) }

// IsDevice reports whether a tokens file lists the grant when it is revoked. It lists any other while it is not.
func (g Grant) IsDevice() bool { return strings.HasPrefix(string(g), devicePrefix) }

// ListedGrants returns the tokens, the makers' keys and the revoked devices in a tokens file.
func ListedGrants(file []byte) (map[Grant]bool, error) {
	p, err := parsePolicy(file)
	if err != nil {
		return nil, err
	}
	return p.listed(), nil
}

func (p *policy) listed() map[Grant]bool {
	listed := map[Grant]bool{}
	for _, t := range p.Tokens {
		listed[tokenGrant(t)] = true
	}
	for _, m := range p.Makers {
		for _, key := range m.Keys {
			listed[keyGrant(key)] = true
		}
		for _, id := range m.Revoked {
			listed[deviceGrant(m.Name, id)] = true
		}
	}
	return listed
}

// Revoke returns a tokens file in which none of some grants holds, and how many of them did.
// A maker that is left with no key is removed.
func Revoke(file []byte, grants []Grant) (edited []byte, count int, err error) {
	p, err := parsePolicy(file)
	if err != nil {
		return nil, 0, err
	}
	listed, gone := p.listed(), map[Grant]bool{}
	for _, g := range slices.Compact(slices.Sorted(slices.Values(grants))) {
		maker, id, _ := strings.Cut(strings.TrimPrefix(string(g), devicePrefix), " ")
		i := slices.IndexFunc(p.Makers, func(m Maker) bool { return m.Name == maker })
		if !g.IsDevice() && listed[g] {
			gone[g] = true
			count++
		} else if g.IsDevice() && !listed[g] && i >= 0 {
			p.Makers[i].Revoked = append(p.Makers[i].Revoked, id)
			count++
		}
	}
	if count == 0 {
		return file, 0, nil
	}
	p.Tokens = slices.DeleteFunc(p.Tokens, func(t Token) bool { return gone[tokenGrant(t)] })
	for i, m := range p.Makers {
		p.Makers[i].Keys = slices.DeleteFunc(m.Keys, func(key proof.PublicKey) bool { return gone[keyGrant(key)] })
	}
	p.Makers = slices.DeleteFunc(p.Makers, func(m Maker) bool { return len(m.Keys) == 0 })
	var out bytes.Buffer
	err = p.write(&out)
	return out.Bytes(), count, err
}

// Withdraws reports whether a tokens file allows anything that the next does not allow on the same terms.
// A file that cannot be read allows nothing.
func Withdraws(file, next []byte) bool {
	if bytes.Equal(file, next) {
		return false
	}
	was, err := parsePolicy(file)
	if err != nil {
		return false
	}
	is, err := parsePolicy(next)
	if err != nil || was.Open && !is.Open || was.Anonymous != is.Anonymous {
		return true
	}
	tokens, makers := map[Token]bool{}, map[string]Maker{}
	for _, t := range is.Tokens {
		tokens[t] = true
	}
	for _, m := range is.Makers {
		makers[m.Name] = m
	}
	return slices.ContainsFunc(was.Tokens, func(t Token) bool { return !tokens[t] }) ||
		slices.ContainsFunc(was.Makers, func(m Maker) bool { return !reflect.DeepEqual(m, makers[m.Name]) })
}
