package wire

import (
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
)

// plantRounds gives each pointer, list and map in v one item, and returns how many rounds it then has.
func plantRounds(v reflect.Value, within []reflect.Type) (rounds int) {
	typ := v.Type()
	if typ.ConvertibleTo(reflect.TypeFor[chain.Round]()) {
		return 1
	}
	if slices.Contains(within, typ) {
		return 0
	}
	switch within = append(within, typ); typ.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(typ.Elem()))
		return plantRounds(v.Elem(), within)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(typ, 1, 1))
		return plantRounds(v.Index(0), within)
	case reflect.Map:
		item := reflect.New(typ.Elem()).Elem()
		rounds = plantRounds(item, within)
		v.Set(reflect.MakeMap(typ))
		v.SetMapIndex(reflect.Zero(typ.Key()), item)
	case reflect.Array:
		for i := range v.Len() {
			rounds += plantRounds(v.Index(i), within)
		}
	case reflect.Struct:
		for _, field := range v.Fields() { // also private ones, which a type's own encoding may send
			rounds += plantRounds(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem(), within)
		}
	default:
	}
	return rounds
}

func TestNoMessageTakesARoundPastTheRollbackGuard(t *testing.T) {
	carriers := 0
	for _, s := range byType {
		m := reflect.New(s.typ)
		planted := plantRounds(m.Elem(), nil)
		if found := len(RoundsIn(m.Interface())); found != planted {
			t.Errorf("%s has %d rounds, and RoundsIn finds %d", s.name, planted, found)
		}
		carriers += min(planted, 1)
	}
	if carriers == 0 {
		t.Error("no message has a round")
	}
}
