package wire

import (
	"reflect"

	"keelstone.example/keelstone/internal/crypto/chain"
)

// RoundsIn returns the rounds that a message says are certified, or nil. It goes by the types
// of the fields, so that a new message cannot take a round past those who compare them.
func RoundsIn(m any) (rounds []chain.Round) {
	s := byType[reflect.TypeOf(m)]
	if s == nil {
		return nil // word of a lost connection, for one
	}
	for _, index := range s.rounds {
		value, absent := reflect.ValueOf(m).Elem().FieldByIndexErr(index)
		if absent != nil {
			continue
		}
		switch field := value.Addr().Interface().(type) {
		case *chain.Round:
			rounds = append(rounds, *field)
		case *[]chain.Round:
			rounds = append(rounds, *field...)
		case *RoundList:
			rounds = append(rounds, *field...)
		case **chain.Round:
			if *field != nil {
				rounds = append(rounds, **field)
			}
		}
	}
	return rounds
}

// roundFields returns the index paths of the rounds in a struct, and in the structs that it holds or points to.
func roundFields(typ reflect.Type) (paths [][]int) {
	switch typ {
	case reflect.TypeFor[chain.Round](), reflect.TypeFor[*chain.Round](), reflect.TypeFor[[]chain.Round](), reflect.TypeFor[RoundList]():
		return [][]int{nil}
	}
	if typ.Kind() == reflect.Pointer {
		typ = typ.Elem()
	}
	if typ.Kind() != reflect.Struct {
		return nil
	}
	for i := range typ.NumField() {
		if field := typ.Field(i); field.IsExported() {
			for _, rest := range roundFields(field.Type) {
				paths = append(paths, append([]int{i}, rest...))
			}
		}
	}
	return paths
}
