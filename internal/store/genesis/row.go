package genesis

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"filippo.io/edwards25519"

	"keelstone.example/keelstone/proof"
)

// field is a value that a row can give, in a CSV column or under a JSON key.
type field int

const (
	stateField field = iota
	ownerField
	sourceField
	payloadField
	fieldCount
)

func (f field) String() string { return [...]string{"state_id", "owner", "source", "payload"}[f] }

// fieldNames are the accepted names, without case, spaces or punctuation.
// "state", "state_hash" and "id" are not here: an older system would put its
// source hashes under them, and those protect nothing when taken for state IDs.
var fieldNames = map[string]field{
	"stateid": stateField, "stateidhex": stateField, "spentstateid": stateField,
	"owner": ownerField, "ownerkey": ownerField,
	"source": sourceField, "sourcehash": sourceField,
	"payload": payloadField, "payloadhash": payloadField, "payloadhex": payloadField,
}

func fieldNamed(name string) (field, bool) {
	plain := strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
	f, ok := fieldNames[plain]
	return f, ok
}

const neededNames = "owner, source and payload, or state_id and payload (a source hash is not a state ID)"

// columns says where each field is among a row's values: nowhere if the list
// does not give it, and in several places if the list is ambiguous.
type columns [fieldCount][]int

func findColumns(names []string) (c columns) {
	for i, name := range names {
		if f, ok := fieldNamed(name); ok {
			c[f] = append(c[f], i)
		}
	}
	return c
}

func (c *columns) has(f field) bool { return len(c[f]) > 0 }

// derivesID reports whether the state ID can be computed. An owner with no
// source, or the reverse, is just another column, such as a person's name.
func (c *columns) derivesID() bool { return c.has(ownerField) && c.has(sourceField) }

// complete reports whether the columns give both a state and its payload.
func (c *columns) complete() bool {
	return c.has(payloadField) && (c.has(stateField) || c.derivesID())
}

// check refuses names that do not say where each value is.
func (c *columns) check(line uint64, names []string) error {
	if !c.complete() {
		return lineError(line, "the row must name %s, but has %.40q", neededNames, names[:min(len(names), 10)])
	}
	for f, at := range c {
		if len(at) > 1 {
			return lineError(line, "%v is given twice, as %.40q and %.40q; keep only the right one", field(f), names[at[0]], names[at[1]])
		}
	}
	return nil
}

// rowParser turns the values of CSV rows and JSON objects into states.
type rowParser struct {
	add           func(row) error
	count         uint64
	trustStateIDs bool
	// lastMovable is the last line whose cells could have moved sideways unseen, or zero.
	lastMovable uint64
}

// parse reads one row, whose columns have passed check.
func (p *rowParser) parse(line uint64, c *columns, values []string) error {
	var hashes [fieldCount]proof.Hash
	for f := range fieldCount {
		if !c.has(f) || f == ownerField || f == sourceField && !c.derivesID() {
			continue
		}
		hash, err := parseHash(values[c[f][0]])
		if err != nil {
			return lineError(line, "%v %v", f, err)
		}
		hashes[f] = hash
	}
	id := hashes[stateField]
	if !c.derivesID() && !p.trustStateIDs {
		return lineError(line, "state_id has no owner and source beside it to check it by, and a source hash under that name would leave its state unspent; "+
			"add those two columns, or if every state_id was derived from them as Keelstone does, give --trust-state-ids")
	}
	if c.derivesID() {
		owner, err := parseOwner(values[c[ownerField][0]])
		if err != nil {
			return lineError(line, "owner %v", err)
		}
		if !isKey(owner) { // as half of all hashes are not, so a run of addresses is soon found out
			return lineError(line, "owner %v is not an Ed25519 or P-256 public key; give the key itself, not an address or a hash", owner)
		}
		id = owner.StateID(hashes[sourceField])
		if c.has(stateField) && id != hashes[stateField] {
			return lineError(line, "state_id is %v, but the owner and the source give %v; correct the row, or remove the wrong column", hashes[stateField], id)
		}
	}
	p.count++
	return p.add(row{id, hashes[payloadField], line})
}

func isKey(owner proof.Owner) bool {
	if key, ok := owner.P256(); ok {
		return key.Usable()
	}
	key, _ := owner.Ed25519()
	_, err := new(edwards25519.Point).SetBytes(key[:])
	return err == nil
}

// parseOwner is parseHash for an Ed25519 key, or a compressed P-256 key.
func parseOwner(value string) (owner proof.Owner, err error) {
	if owner.UnmarshalText([]byte(strings.TrimPrefix(trim(value), `\x`))) == nil {
		return owner, nil
	}
	if _, err = parseHash(value); err != nil {
		return owner, fmt.Errorf("%w; a P-256 key is 66 digits, and starts with 02 or 03", err)
	}
	return owner, errors.New("is not a key")
}

// trim removes the padding and quoting that people and spreadsheets add, as in
// ="00ab" and '00ab.
func trim(value string) string {
	return strings.TrimFunc(value, func(r rune) bool {
		return unicode.IsSpace(r) || strings.ContainsRune("\"'=\ufeff\u200b", r)
	})
}

var scientific = regexp.MustCompile(`^[0-9]([.,][0-9]+)?[eE]\+[0-9]+$`)

// parseHash also takes PostgreSQL's \x prefix. Its error reads on from a field's name.
func parseHash(value string) (proof.Hash, error) {
	value = trim(value)
	hash, err := proof.ParseHash(strings.TrimPrefix(value, `\x`))
	switch {
	case err == nil:
		return hash, nil
	case value == "":
		return hash, errors.New("is missing; complete the row or remove it")
	case scientific.MatchString(value):
		return hash, fmt.Errorf("is %.80q: a spreadsheet made it a number; export the list again with this column as text", value)
	}
	return hash, fmt.Errorf("must be 64 hex digits, but is %.80q (%d characters)", value, len([]rune(value)))
}
