package access

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/exactjson"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// Token is one client's right to use a gateway. Each gateway counts on its own,
// and from zero when it starts.
type Token struct {
	Name string `json:"name"`
	// Hash is the SHA-256 of the secret, which is stored nowhere.
	Hash proof.Hash `json:"sha256"`
	// Rate is its requests a second, and Burst how many it may save up.
	Rate  float64 `json:"rate"`
	Burst int     `json:"burst"`
	// Quota is its spends a day.
	Quota int `json:"quota"`
	// Streams is how many it may have open.
	Streams int `json:"streams"`
	// Audit is the right to that call, which gives away every leaf of the tree.
	Audit bool `json:"audit"`
}

// Anonymous limits the callers that show no token.
type Anonymous struct {
	// Rate, Burst and Streams are for each address, as a Token's.
	Rate    float64 `json:"rate"`
	Burst   int     `json:"burst"`
	Streams int     `json:"streams"`
	// TotalRate and Quota are for all of them together. With a Quota of zero they can only read.
	TotalRate float64 `json:"total_rate"`
	Quota     int     `json:"quota"`
}

// DefaultAnonymous is what a new tokens file starts with, and what applies
// while there is none. It allows no spends.
var DefaultAnonymous = Anonymous{Rate: 50, Burst: 200, Streams: 16, TotalRate: 5000}

// DefaultTokenRate is the Rate of a token that is added without one.
const DefaultTokenRate = 100

const (
	// Version 1 had no "open", "audit" or "makers", so it reads as giving none.
	policyVersion = 2
	secretPrefix  = "kst_"
	secondsADay   = 24 * 60 * 60
	maxTokenRate  = 1e7
)

// policy is the tokens file.
type policy struct {
	Version int `json:"version"`
	// Open marks a local development network, where anyone may do anything. It is
	// kept here, and not in config.json, so that the write which adds the first
	// token also ends it, and so that no loss of a file can bring it back.
	Open      bool      `json:"open,omitzero"`
	Anonymous Anonymous `json:"anonymous"`
	Tokens    []Token   `json:"tokens"`
	Makers    []Maker   `json:"makers,omitzero"`
}

var tokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

func parsePolicy(data []byte) (*policy, error) {
	data, err := unzipped(data)
	if err == nil {
		data, err = config.PlainText(data)
	}
	if err != nil {
		return nil, err
	}
	var p policy
	// Version 1 has no "audit".
	if err := exactjson.Decode(data, &p, "audit"); err != nil {
		return nil, err
	}
	return &p, p.check()
}

func (p *policy) check() error {
	if p.Version < 1 || p.Version > policyVersion {
		return fmt.Errorf("version is %d, and this release reads versions 1 to %d", p.Version, policyVersion)
	}
	if p.Open && len(p.Tokens)+len(p.Makers) > 0 {
		return errors.New("a network that has tokens or makers cannot be open; revoke them first")
	}
	if a := p.Anonymous; min(a.Rate, a.TotalRate) < 0 || max(a.Rate, a.TotalRate) > maxTokenRate || min(a.Burst, a.Streams, a.Quota) < 0 {
		return fmt.Errorf("anonymous: no limit may be negative, nor a rate over %g", maxTokenRate)
	}
	names, hashes := map[string]bool{}, map[proof.Hash]bool{}
	for _, t := range p.Tokens {
		switch {
		case !tokenName.MatchString(t.Name):
			return fmt.Errorf("token name %q must be 1 to 64 letters, digits or . _ @ -, starting with a letter or digit", t.Name)
		case names[t.Name]:
			return fmt.Errorf("there is already a token named %s; revoke it, or choose another name", t.Name)
		case t.Hash.IsZero() || hashes[t.Hash]:
			return fmt.Errorf("token %s needs a sha256 of its own", t.Name)
		case !validRate(t.Rate, t.Burst) || min(t.Quota, t.Streams) < 0:
			return fmt.Errorf("token %s needs a rate above 0 and up to %g, a burst of at least 1, and no negative limit", t.Name, maxTokenRate)
		}
		names[t.Name], hashes[t.Hash] = true, true
	}
	return checkMakers(p.Makers, names)
}

func validRate(perSecond float64, burst int) bool {
	return perSecond > 0 && perSecond <= maxTokenRate && burst >= 1
}

// usualBurst is two seconds of a rate, and usualQuota a tenth of a day.
func usualBurst(perSecond float64) int { return int(2*perSecond) + 1 }
func usualQuota(perSecond float64) int { return int(perSecond*secondsADay/10) + 1 }

func hashSecret(secret string) proof.Hash { return sha256.Sum256([]byte(secret)) }

// AddToken adds a token to a tokens file, which it creates if need be, and
// returns its secret. A limit of zero gets a default that suits the rate. An open
// network stops being so.
func AddToken(path string, t Token) (secret string, err error) {
	secret = secretPrefix + rand.Text()
	t.Hash = hashSecret(secret)
	t.Rate = cmp.Or(t.Rate, DefaultTokenRate)
	t.Burst = cmp.Or(t.Burst, usualBurst(t.Rate))
	t.Quota = cmp.Or(t.Quota, usualQuota(t.Rate))
	t.Streams = cmp.Or(t.Streams, max(16, int(t.Rate/10)))
	if err := editPolicy(path, func(p *policy) error {
		p.Open = false
		p.Tokens = append(p.Tokens, t)
		return nil
	}); err != nil {
		return "", err
	}
	return secret, nil
}

// OpenToAll makes a tokens file, which it creates if need be, say that callers
// need no token and have no limits. Only a gateway on loopback obeys that.
func OpenToAll(path string) error {
	return editPolicy(path, func(p *policy) error {
		p.Open = true
		return nil
	})
}

// RevokeToken removes a token. A running gateway stops honouring it within a
// second or two, on open streams too.
func RevokeToken(path, name string) error {
	return editPolicy(path, func(p *policy) error {
		i := slices.IndexFunc(p.Tokens, func(t Token) bool { return t.Name == name })
		if i < 0 {
			return fmt.Errorf("%s has no token named %q", path, name)
		}
		p.Tokens = slices.Delete(p.Tokens, i, i+1)
		return nil
	})
}

// ListTokens returns the tokens in a file, and none if it does not exist.
func ListTokens(path string) ([]Token, error) {
	p, err := loadPolicy(path)
	if err != nil {
		return nil, err
	}
	return p.Tokens, nil
}

// closedPolicy stands in for a tokens file that does not exist.
func closedPolicy() *policy {
	return &policy{Version: policyVersion, Anonymous: DefaultAnonymous, Tokens: []Token{}}
}

func loadPolicy(path string) (*policy, error) {
	data, err := sudo.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return closedPolicy(), nil
	}
	if err != nil {
		return nil, err
	}
	p, err := parsePolicy(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// editPolicy replaces the file in one step, and under a lock, so that two edits
// at once cannot undo a revocation.
func editPolicy(path string, edit func(*policy) error) error {
	err := disk.EditPath(path, 0o600, func(to io.Writer) error { return writeEdited(to, path, edit) })
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s is being changed; try again, or remove %s if an earlier change was interrupted", path, path+disk.LockSuffix)
	}
	return err
}

func writeEdited(to io.Writer, path string, edit func(*policy) error) error {
	p, err := loadPolicy(path)
	if err != nil {
		return err
	}
	if err := errors.Join(edit(p), p.check()); err != nil {
		return err
	}
	return p.write(to)
}

func (p *policy) write(to io.Writer) error {
	p.Version = policyVersion
	encoder := json.NewEncoder(to)
	encoder.SetIndent("", "  ")
	return encoder.Encode(p)
}
