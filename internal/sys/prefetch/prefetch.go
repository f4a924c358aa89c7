// Package prefetch asks the processor for memory that will soon be needed.
//
// A gateway comes back to a connection or a request long after it has left the caches, and
// following its pointers then waits for memory once for each. Prefetches overlap with each
// other and with other work. They are only hints: they read nothing, so they cannot race or fault.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Line is the bytes that a processor fetches at a time.
const Line = 64

// Of fetches what p points to.
func Of[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Bytes fetches b.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

// Start fetches the first bytes of what an interface holds or points to.
func Start(x any, bytes uintptr) { lines(dataOf(x), bytes) }

func dataOf(x any) unsafe.Pointer { return (*[2]unsafe.Pointer)(unsafe.Pointer(&x))[1] }

// Set is objects that are used together. It keeps them from being collected.
type Set struct {
	count   uint8
	sizes   [maxObjects]uint16
	objects [maxObjects]unsafe.Pointer
}

const (
	maxObjects = 16
	// maxBytes of one object are fetched. A processor has room for only so many lines under way.
	maxBytes = 12 * Line
)

// Add takes pointers, closures and the results of [Field], for as long as there is room. It ignores the rest.
func (s *Set) Add(objects ...any) {
	for _, x := range objects {
		v, isField := x.(reflect.Value)
		if !isField {
			v = reflect.ValueOf(x)
		}
		switch {
		case s.count == maxObjects:
			return
		case v.Kind() == reflect.Pointer:
			s.objects[s.count], s.sizes[s.count] = v.UnsafePointer(), uint16(min(v.Type().Elem().Size(), maxBytes))
		case v.Kind() == reflect.Chan:
			s.objects[s.count], s.sizes[s.count] = v.UnsafePointer(), 2*Line
		case v.Kind() == reflect.Func && !isField:
			s.objects[s.count], s.sizes[s.count] = dataOf(x), Line/2
		default:
			continue
		}
		s.count++
	}
}

// Field follows the named fields from x, exported or not, through pointers and interfaces. Nothing may be
// changing them. If one is missing, as it may be in another version of a library, the result adds nothing to a Set.
func Field(x any, names ...string) any {
	v := reflect.ValueOf(x)
	for _, name := range names {
		if v = reflect.Indirect(v); v.Kind() != reflect.Struct {
			return nil
		}
		if v = v.FieldByName(name); v.Kind() == reflect.Interface {
			v = v.Elem()
		}
	}
	return v
}

// Fetch fetches them all.
func (s *Set) Fetch() {
	for i, object := range s.objects[:s.count] {
		lines(object, uintptr(s.sizes[i]))
	}
}
