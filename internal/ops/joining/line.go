package joining

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Line is what a machine tells the operator of itself. It is printed as a line of a hosts file, whose last
// word holds all of this under the machine's signature. So a line that was cut short or mistyped is refused.
type Line struct {
	Machine roster.Machine
	Aliases []string `cbor:",omitempty"`
	TLSKey  []byte   // a point of P-256
	// Keys are for the nodes of a new network. A machine that knows its network makes offers instead.
	Keys []proof.PublicKey `cbor:",omitempty"`
	// Holds has the keys of the nodes whose folders were copied to the machine before it joined.
	Holds []proof.PublicKey `cbor:",omitempty"`
}

// LinePrefix starts the word that holds a Line.
const LinePrefix = "join="

const lineDomain = "keelstone/join1\x00"

// Line returns the machine's line.
func (f *Folder) Line() (l *Line, text string, err error) {
	l = &Line{Machine: f.Machine(), Aliases: f.Aliases}
	if l.TLSKey, err = f.TLSKey.PublicKey.Bytes(); err != nil {
		return nil, "", err
	}
	if !f.Invited() {
		keys, err := f.Batch(firstSerial, f.Ports.Slots())
		if err != nil {
			return nil, "", err
		}
		for _, key := range keys {
			l.Keys = append(l.Keys, config.PublicKey(key))
		}
	}
	dirs, err := config.NodeDirs(f.Dir)
	for _, dir := range dirs {
		var c config.Config
		err = errors.Join(err, config.ReadJSON(config.PathIn(dir, config.ConfigFile), &c))
		l.Holds = append(l.Holds, c.PublicKey)
	}
	body, _ := cbor.Marshal(l) // it is plain data
	signature := ed25519.Sign(f.Key, slices.Concat([]byte(lineDomain), body))
	words := []string{f.Host}
	if f.Site != "" {
		words = append(words, "site="+f.Site)
	}
	words = append(words, f.Roles...)
	for _, alias := range f.Aliases {
		words = append(words, "name="+alias)
	}
	words = append(words, LinePrefix+base64.RawURLEncoding.EncodeToString(append(body, signature...)))
	return l, strings.Join(words, " "), err
}

// ParseLine reads what follows LinePrefix.
func ParseLine(word string) (*Line, error) {
	l := new(Line)
	data, _ := base64.RawURLEncoding.DecodeString(word) // a part of it has no signature
	end := max(len(data)-ed25519.SignatureSize, 0)
	if cbor.Unmarshal(data[:end], l) != nil || !l.Machine.Key.Verify(slices.Concat([]byte(lineDomain), data[:end]), proof.Signature(data[end:])) {
		return nil, errors.New("its word " + LinePrefix + " is cut short or changed: copy the whole line that `keelstone join` printed")
	}
	if slices.ContainsFunc(l.Keys, func(key proof.PublicKey) bool { return !key.Usable() }) {
		return nil, errors.New("it has a key that no node can use")
	}
	_, err := ParseTLSKey(l.TLSKey)
	return l, errors.Join(err, l.Machine.Check())
}

// ParseTLSKey reads the public half of a machine's TLS key.
func ParseTLSKey(point []byte) (*ecdsa.PublicKey, error) {
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
}

// ParsePorts reads a range such as 7400-7449.
func ParsePorts(text string) (roster.Ports, error) {
	from, to, _ := strings.Cut(text, "-")
	first, errFirst := strconv.Atoi(from)
	last, errLast := strconv.Atoi(to)
	if errFirst != nil || errLast != nil {
		return roster.Ports{}, fmt.Errorf("%q is not a range of ports such as %v", text, roster.PortsFor(DefaultFirstPort, DefaultSlots))
	}
	return roster.Ports{First: first, Last: last}, nil
}
