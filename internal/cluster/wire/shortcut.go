package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"unicode/utf8"
)

// The rest of CBOR's major types and simple values. See lists.go.
const (
	unsigned, negative  = 0, 1
	cborFalse, cborTrue = 0xf4, 0xf5
)

func appendHead(dst []byte, major byte, argument uint64) []byte {
	switch major <<= 5; {
	case argument < 24:
		return append(dst, major|byte(argument))
	case argument <= math.MaxUint8:
		return append(dst, major|24, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(dst, major|25), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(dst, major|26), uint32(argument))
	}
	return binary.BigEndian.AppendUint64(append(dst, major|27), argument)
}

func appendString[S string | []byte](dst []byte, major byte, s S) []byte {
	return append(appendHead(dst, major, uint64(len(s))), s...)
}

// append writes an addressable value, and reports false if the library must.
func (l *layout) append(dst []byte, v reflect.Value) (_ []byte, ok bool) {
	if (l.form == bytesForm || l.form == listForm || l.form == pointerForm) && v.IsNil() {
		return append(dst, null), true
	}
	switch l.form {
	case boolForm:
		if v.Bool() {
			return append(dst, cborTrue), true
		}
		return append(dst, cborFalse), true
	case unsignedForm:
		return appendHead(dst, unsigned, v.Uint()), true
	case signedForm:
		if n := v.Int(); n < 0 {
			return appendHead(dst, negative, uint64(^n)), true
		}
		return appendHead(dst, unsigned, uint64(v.Int())), true
	case textForm:
		return appendString(dst, textString, v.String()), true
	case bytesForm, fixedBytesForm:
		return appendString(dst, byteString, v.Bytes()), true
	case listForm:
		dst, ok = appendHead(dst, array, uint64(v.Len())), true
		for i := 0; ok && i < v.Len(); i++ {
			dst, ok = l.item.append(dst, v.Index(i))
		}
		return dst, ok
	case pointerForm:
		return l.item.append(dst, v.Elem())
	case mapForm, arrayForm:
		return l.appendFields(dst, v)
	case binaryForm:
		packed, err := v.Addr().Interface().(binaryMessage).MarshalBinary()
		return appendString(dst, byteString, packed), err == nil
	default:
		return dst, false
	}
}

func (l *layout) appendFields(dst []byte, v reflect.Value) (_ []byte, ok bool) {
	start, count := len(dst), 0
	dst, ok = append(dst, 0), true
	for i := 0; ok && i < len(l.fields); i++ {
		f := &l.fields[i]
		value := v.FieldByIndex(f.index)
		if l.form == mapForm {
			if f.isOmitted(value) {
				continue
			}
			dst = append(dst, f.key...)
		}
		dst, ok = f.append(dst, value)
		count++
	}
	appendHead(dst[:start], l.major(), uint64(min(count, 23)))
	return dst, ok && count < 24 // more would need a longer head
}

func (l *layout) major() byte {
	if l.form == mapForm {
		return pairs
	}
	return array
}

func (f *field) isOmitted(v reflect.Value) bool {
	if f.omitEmpty && (f.form == bytesForm || f.form == listForm) {
		return v.Len() == 0
	}
	return (f.omitEmpty || f.omitZero) && v.IsZero()
}

// shortReader reads what append writes, so long as that is within the bounds of Unmarshal for any sender and size.
type shortReader struct {
	data          []byte
	items, memory uint64 // taken so far
}

// readAll fills a zero value. If it reports false, the value is spoiled and the library must decide.
func (l *layout) readAll(data []byte, v reflect.Value) bool {
	r := shortReader{data: data}
	return r.read(l, v) && len(r.data) == 0
}

func (r *shortReader) take(items uint64, each uintptr) bool {
	r.items, r.memory = r.items+items, r.memory+items*uint64(each)
	return items <= maxListItems && r.items <= maxListItems && r.memory <= freeGrowth
}

func (r *shortReader) skip(prefix ...byte) (found bool) {
	r.data, found = bytes.CutPrefix(r.data, prefix)
	return found
}

func (r *shortReader) read(l *layout, v reflect.Value) bool {
	switch {
	case (l.form == bytesForm || l.form == listForm || l.form == pointerForm) && r.skip(null):
		return true
	case l.form == boolForm:
		v.SetBool(r.skip(cborTrue))
		return v.Bool() || r.skip(cborFalse)
	case l.form == pointerForm && r.take(1, v.Type().Elem().Size()):
		v.Set(reflect.New(v.Type().Elem()))
		return r.read(l.item, v.Elem())
	}
	major, n, rest, ok := nextHead(r.data)
	switch r.data = rest; {
	case !ok:
		return false
	case l.form == unsignedForm && major == unsigned:
		v.SetUint(n)
		return v.Uint() == n
	case l.form == signedForm && major <= negative && n <= math.MaxInt64:
		signed := int64(n) ^ -int64(major)
		v.SetInt(signed)
		return v.Int() == signed
	case n > uint64(len(rest)):
		return false
	case major == byteString || major == textString:
		r.data = rest[n:]
		return setString(l.form, major, rest[:n], v)
	case l.form == listForm && major == array && r.take(n, v.Type().Elem().Size()):
		v.Set(reflect.MakeSlice(v.Type(), int(n), int(n)))
		for i := 0; ok && i < int(n); i++ {
			ok = r.read(l.item, v.Index(i))
		}
		return ok
	}
	return (l.form == mapForm || l.form == arrayForm) && major == l.major() && r.take(n, 0) && r.readFields(l, int(n), v)
}

func setString(f form, major byte, s []byte, v reflect.Value) bool {
	switch {
	case major == textString && f == textForm && utf8.Valid(s):
		v.SetString(string(s))
	case major == byteString && f == bytesForm:
		v.SetBytes(bytes.Clone(s))
	case major == byteString && f == fixedBytesForm && len(s) == v.Len():
		copy(v.Bytes(), s)
	case major == byteString && f == binaryForm:
		return v.Addr().Interface().(binaryMessage).UnmarshalBinary(s) == nil
	default:
		return false
	}
	return true
}

// readFields wants a map's keys in their order.
func (r *shortReader) readFields(l *layout, count int, v reflect.Value) bool {
	for i := range l.fields {
		f := &l.fields[i]
		if l.form == mapForm && (count == 0 || !r.skip(f.key...)) {
			continue
		}
		if count--; count < 0 || !r.read(f.layout, v.FieldByIndex(f.index)) {
			return false
		}
	}
	return count == 0
}
