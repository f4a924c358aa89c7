package sim

import (
	"math"
	"math/rand/v2"
	"reflect"
)

// oldKept is how many earlier values of a type are remembered beside the newest.
const oldKept = 8

// hearsay is the values that were found in some messages, at any depth, by type.
// It knows no message, so a new kind or field is covered as soon as it is sent.
// A value that has been noted is shared, and never changed.
type hearsay map[reflect.Type]*samples

type samples struct {
	newest reflect.Value
	old    []reflect.Value // a fair sample of all that were noted
	count  int
}

// note remembers v and each of its parts.
func (h hearsay) note(rng *rand.Rand, v reflect.Value) {
	if v.IsZero() {
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		h.note(rng, v.Elem())
		return
	case reflect.Struct:
		for _, i := range sentFields(v.Type()) {
			h.note(rng, v.Field(i))
		}
	case reflect.Slice:
		if v.Len() > 0 {
			h.note(rng, v.Index(rng.IntN(v.Len())))
		}
	}
	s := h[v.Type()]
	if s == nil {
		s = &samples{}
		h[v.Type()] = s
	}
	s.newest = v
	s.count++
	if len(s.old) < oldKept {
		s.old = append(s.old, v)
	} else if i := rng.IntN(s.count); i < oldKept {
		s.old[i] = v
	}
}

// recall returns a value of like's type, chosen by pick, or like if it knows none.
func (h hearsay) recall(like reflect.Value, pick func(*samples) reflect.Value) reflect.Value {
	if like.Kind() == reflect.Pointer {
		if s := h[like.Type().Elem()]; s != nil {
			return copyOf(pick(s)).Addr()
		}
	} else if s := h[like.Type()]; s != nil {
		return pick(s)
	}
	return like
}

func newest(s *samples) reflect.Value { return s.newest }

// editor makes altered copies of messages. It signs nothing: what verifies
// afterwards was true, or was signed with a retired key.
type editor struct {
	rng          *rand.Rand
	seen, forged hearsay
}

// refresh replaces each statement in a message with the newest of its type,
// in some messages a forged one. It leaves the plain fields and the embedded
// ones, which say what is answered.
func (e editor) refresh(message reflect.Value) reflect.Value {
	out, forging := copyOf(message), e.rng.IntN(2) == 0
	for _, i := range sentFields(out.Type()) {
		field := out.Field(i)
		if !isCompound(field) || out.Type().Field(i).Anonymous {
			continue
		}
		field.Set(e.seen.recall(field, newest))
		if forging && e.rng.IntN(2) == 0 {
			field.Set(e.forged.recall(field, newest))
		}
	}
	return out
}

// alter changes one part of a struct, a list or what a pointer points to, or
// else the number itself.
func (e editor) alter(v reflect.Value) reflect.Value {
	out := copyOf(v)
	switch {
	case v.Kind() == reflect.Struct:
		if fields := sentFields(v.Type()); len(fields) > 0 {
			field := out.Field(oneOf(e.rng, fields...))
			field.Set(e.replace(field))
		}
	case v.Kind() == reflect.Pointer && !v.IsNil():
		return copyOf(e.alter(v.Elem())).Addr()
	case v.Kind() == reflect.Slice && v.Len() > 0:
		return e.alterList(v)
	case v.Kind() == reflect.Bool:
		out.SetBool(!v.Bool())
	case v.CanUint():
		out.SetUint(farFrom(e.rng, v.Uint()))
	case v.CanInt():
		out.SetInt(oneOf(e.rng, v.Int()-1, v.Int()+1, math.MinInt64, math.MaxInt64))
	}
	return out
}

// replace returns what to put in v's place: nothing, another true value, a
// forged one, or one of those with a part changed.
func (e editor) replace(v reflect.Value) reflect.Value {
	anyOld := func(s *samples) reflect.Value { return oneOf(e.rng, s.old...) }
	switch e.rng.IntN(8) {
	case 0:
		return reflect.Zero(v.Type())
	case 1:
		return e.seen.recall(v, newest)
	case 2:
		return e.seen.recall(v, anyOld)
	case 3:
		return e.alter(e.seen.recall(v, newest))
	case 4, 5:
		if forged := e.forged.recall(v, newest); forged != v {
			return forged
		}
	}
	return e.alter(v)
}

// alterList drops the head or the tail of a list, or repeats, moves or replaces an item.
func (e editor) alterList(v reflect.Value) reflect.Value {
	out := reflect.AppendSlice(reflect.Zero(v.Type()), v)
	i := e.rng.IntN(v.Len())
	switch e.rng.IntN(6) {
	case 0:
		return out.Slice(i+1, v.Len())
	case 1:
		return out.Slice(0, i)
	case 2:
		return reflect.Append(out, v.Index(i))
	case 3:
		reflect.Swapper(out.Interface())(i, e.rng.IntN(v.Len()))
	default:
		out.Index(i).Set(e.replace(v.Index(i)))
	}
	return out
}

// farFrom returns a number at, beside or far from n, up to those that wrap.
func farFrom(rng *rand.Rand, n uint64) uint64 {
	return oneOf(rng, n-1, n, n+1, n+1<<rng.IntN(63), math.MaxUint64-1, math.MaxUint64)
}

func isCompound(v reflect.Value) bool {
	return v.Kind() == reflect.Struct || v.Kind() == reflect.Pointer || v.Kind() == reflect.Slice
}

// copyOf returns a shallow copy that can be set.
func copyOf(v reflect.Value) reflect.Value {
	out := reflect.New(v.Type()).Elem()
	out.Set(v)
	return out
}

// sentFields lists the fields of a struct that travel in a message's head.
func sentFields(t reflect.Type) (fields []int) {
	for i := range t.NumField() {
		if f := t.Field(i); f.IsExported() && f.Tag != `cbor:"-"` {
			fields = append(fields, i)
		}
	}
	return fields
}
