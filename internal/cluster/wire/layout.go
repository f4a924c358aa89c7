package wire

import (
	"cmp"
	"encoding"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

// Most messages are a few numbers, and reach a node whose caches are cold. The CBOR library then takes longer
// than the kernel does, as it looks up each type that it meets. So a message's layout is worked out once, and
// shortcut.go writes and reads the very bytes that the library would. Whatever that does not expect, it leaves
// to the library, which alone refuses a message. journal/what-replicas-and-seats-cost.md has the gain.

// form is how a type is written.
type form uint8

const (
	unusual form = iota // only the library knows
	boolForm
	unsignedForm
	signedForm
	textForm
	bytesForm
	fixedBytesForm
	listForm
	pointerForm
	mapForm    // a struct
	arrayForm  // a struct marked toarray
	binaryForm // a whole message that has MarshalBinary
)

type layout struct {
	form   form
	item   *layout // of a list or a pointer
	fields []field
}

type field struct {
	*layout
	index               []int
	key                 []byte // encoded
	omitEmpty, omitZero bool
}

// binaryMessage is a message that packs itself.
type binaryMessage interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// ownWays are the methods by which a type can change how the library treats it.
var ownWays = []reflect.Type{
	reflect.TypeFor[cbor.Marshaler](), reflect.TypeFor[cbor.Unmarshaler](),
	reflect.TypeFor[encoding.BinaryMarshaler](), reflect.TypeFor[encoding.BinaryUnmarshaler](),
}

func layoutOfMessage(t reflect.Type) *layout {
	if reflect.PointerTo(t).Implements(reflect.TypeFor[binaryMessage]()) {
		return &layout{form: binaryForm}
	}
	return layoutOf(t, nil)
}

// layoutOf takes the types that t lies within, as one that contains itself is unusual.
func layoutOf(t reflect.Type, within []reflect.Type) *layout {
	if slices.ContainsFunc(ownWays, reflect.PointerTo(t).Implements) || slices.Contains(within, t) {
		return new(layout)
	}
	within = append(within, t)
	switch zero, kind := reflect.Zero(t), t.Kind(); {
	case kind == reflect.Bool:
		return &layout{form: boolForm}
	case zero.CanUint() && kind != reflect.Uintptr:
		return &layout{form: unsignedForm}
	case zero.CanInt():
		return &layout{form: signedForm}
	case kind == reflect.String:
		return &layout{form: textForm}
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return &layout{form: bytesForm}
	case kind == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		return &layout{form: fixedBytesForm}
	case kind == reflect.Slice:
		return &layout{form: listForm, item: layoutOf(t.Elem(), within)}
	case kind == reflect.Pointer:
		return &layout{form: pointerForm, item: layoutOf(t.Elem(), within)}
	case kind == reflect.Struct:
		return layoutOfStruct(t, within)
	}
	return new(layout)
}

func layoutOfStruct(t reflect.Type, within []reflect.Type) *layout {
	l := &layout{form: mapForm}
	for f := range t.Fields() {
		if f.Name == "_" && f.Tag.Get("cbor") == ",toarray" {
			l.form = arrayForm
		}
	}
	if !l.addFields(t, nil, within) {
		return new(layout)
	}
	return l
}

// addFields adds those of a struct that lies at an index, and reports whether all are usual.
func (l *layout) addFields(t reflect.Type, index []int, within []reflect.Type) bool {
	for f := range t.Fields() {
		tag := cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json"))
		name, options, _ := strings.Cut(tag, ",")
		at, has := slices.Concat(index, f.Index), func(option string) bool { return slices.Contains(strings.Split(options, ","), option) }
		switch {
		case tag == "-" || !f.IsExported() && !f.Anonymous:
			continue
		case f.Anonymous && name == "":
			if f.Type.Kind() != reflect.Struct || !l.addFields(f.Type, at, within) {
				return false
			}
			continue
		}
		var key any = cmp.Or(name, f.Name)
		if has("keyasint") {
			key, _ = strconv.Atoi(name)
		}
		added := field{layout: layoutOf(f.Type, within), index: at, omitEmpty: has("omitempty"), omitZero: has("omitzero")}
		added.key, _ = cbor.Marshal(key) // a string or a number
		shadows := slices.ContainsFunc(l.fields, func(other field) bool { return slices.Equal(other.key, added.key) })
		// The library has rules of its own for when other values are empty, or zero.
		ownEmpty := added.omitEmpty && (added.form == unusual || added.form == fixedBytesForm || added.form >= mapForm)
		ownZero := added.omitZero && added.form != fixedBytesForm
		if shadows || ownEmpty || ownZero || !f.IsExported() {
			return false
		}
		l.fields = append(l.fields, added)
	}
	return true
}
