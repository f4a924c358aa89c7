package wire

import (
	"cmp"
	"reflect"
	"strconv"
	"strings"
	"sync"
)

// A message may decode to maxGrowth times its size, and freeGrowth bytes more. An honest one grows
// at most eightfold, as a list of small numbers. But a one-byte null decodes to a whole struct.
const (
	maxGrowth  = 16
	freeGrowth = 64 << 10
	maxDepth   = 32 // as the decoder's
	// packedGrowth bounds a list that comes as a string of bytes, such as a RoundList.
	packedGrowth = 4
)

// shape is what decoding a value of some type allocates. A nil one allocates nothing.
type shape struct {
	pointee  uint64 // bytes behind a pointer
	itemSize uint64 // bytes for each item of a slice or map
	item     *shape
	// A struct's fields, by their keys in a map and by their places in an array.
	keys   []string
	fields []*shape
}

var shapes sync.Map // of *shape, by reflect.Type

func shapeOf(t reflect.Type) *shape {
	if s, known := shapes.Load(t); known {
		return s.(*shape)
	}
	s := new(shape)
	switch t.Kind() {
	case reflect.Pointer:
		*s = *shapeOf(t.Elem())
		s.pointee += uint64(t.Elem().Size())
	case reflect.Slice, reflect.Map:
		s.itemSize, s.item = uint64(t.Elem().Size()), shapeOf(t.Elem())
	case reflect.Array:
		s.item = shapeOf(t.Elem())
	case reflect.Struct:
		for _, f := range reflect.VisibleFields(t) {
			key, _, _ := strings.Cut(cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json")), ",")
			flattened := f.Anonymous && f.Type.Kind() == reflect.Struct && key == ""
			if f.IsExported() && !flattened && key != "-" {
				s.keys, s.fields = append(s.keys, cmp.Or(key, f.Name)), append(s.fields, shapeOf(f.Type))
			}
		}
	default:
	}
	shapes.Store(t, s)
	return s
}

// at returns the shape of an array's item.
func (s *shape) at(place uint64) *shape {
	if place < uint64(len(s.fields)) {
		return s.fields[place]
	}
	return s.item
}

// under returns the shape of the value that follows a map's key. The decoder takes names in any case.
func (s *shape) under(key []byte) *shape {
	major, argument, text, _ := nextHead(key)
	name := strconv.FormatUint(argument, 10)
	if major == textString {
		name = string(text)
	}
	for i, k := range s.keys {
		if strings.EqualFold(k, name) {
			return s.fields[i]
		}
	}
	return s.item
}

// scale goes through a message before it is decoded, and adds up what that will allocate.
type scale struct {
	data []byte
	left uint64
}

// isLight reports whether data decodes into a value of type t within its bound.
func isLight(data []byte, t reflect.Type) bool {
	w := scale{data, freeGrowth + maxGrowth*uint64(len(data))}
	return w.weigh(shapeOf(t), maxDepth)
}

func (w *scale) take(bytes uint64) bool {
	fits := bytes <= w.left
	w.left -= min(bytes, w.left)
	return fits
}

var weightless shape

// weigh passes one item. No node sends tags, so they are refused.
func (w *scale) weigh(s *shape, depth int) bool {
	s = cmp.Or(s, &weightless)
	isNull := len(w.data) > 0 && w.data[0] == null
	major, count, rest, ok := nextHead(w.data)
	if w.data = rest; !ok || depth < 0 || major == tag || !isNull && !w.take(s.pointee) {
		return false
	}
	if major < byteString || major > pairs {
		return true
	}
	each := s.itemSize
	if major < array {
		each = min(each, packedGrowth)
	}
	if count > uint64(len(rest)) || !w.take(count*each) {
		return false
	}
	if major < array {
		w.data = rest[count:]
		return true
	}
	for place := range count {
		item := s.at(place)
		if key := w.data; major == pairs {
			if !w.weigh(nil, depth-1) {
				return false
			}
			item = s.under(key[:len(key)-len(w.data)])
		}
		if !w.weigh(item, depth-1) {
			return false
		}
	}
	return true
}
