package exactjson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// Decode reads a file that a person may have edited. It refuses a member that is
// unknown or given twice. It also refuses a file that lacks a member which v would
// be written with, or has null for it, unless optional names that member.
func Decode(data []byte, v any, optional ...string) error {
	given, err := parse(data)
	if err != nil {
		return err
	}
	// encoding/json takes "Quota" for "quota", so those count as one member.
	if err := checkUnique(data, foldCase); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return err
	}
	return checkWritten(given, v, optional)
}

// DecodePublic is Decode for a format that other languages and later releases write too.
// It ignores unknown members, and a name in another case is unknown, as it is to other readers.
// Every name that v knows must be in lower-case ASCII.
func DecodePublic(data []byte, v any, optional ...string) error {
	given, err := parse(data)
	if err != nil {
		return err
	}
	if err := checkUnique(data, func(name string) string { return name }); err != nil {
		return err
	}
	dropOtherCases(given)
	data, err = json.Marshal(given)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return err
	}
	return checkWritten(given, v, optional)
}

// parse keeps each number as it was written.
func parse(data []byte) (value any, err error) {
	if err := json.Unmarshal(data, new(json.RawMessage)); err != nil {
		return nil, withLine(data, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	err = decoder.Decode(&value)
	return value, err
}

func dropOtherCases(value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			dropOtherCases(item)
		}
	case map[string]any:
		for name, member := range value {
			if name != foldCase(name) {
				delete(value, name)
			}
			dropOtherCases(member)
		}
	}
}

func checkWritten(given, v any, optional []string) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	written, err := parse(data)
	if err != nil {
		return err
	}
	return checkComplete("", given, written, optional)
}

func foldCase(name string) string { return strings.ToLower(strings.ToUpper(name)) }

func checkUnique(data []byte, fold func(string) string) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber() // so that no number is out of range
	return uniqueWithin(decoder, data, fold)
}

// uniqueWithin checks the decoder's next value.
func uniqueWithin(decoder *json.Decoder, data []byte, fold func(string) string) error {
	opening, err := decoder.Token()
	if _, nests := opening.(json.Delim); err != nil || !nests {
		return err
	}
	seen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			name, _ := token.(string)
			if seen[fold(name)] {
				return fmt.Errorf("line %d: %.40q is given twice; keep one", lineAt(data, decoder.InputOffset()), name)
			}
			seen[fold(name)] = true
		}
		if err := uniqueWithin(decoder, data, fold); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// checkComplete compares what a file gave with how its value would be written.
func checkComplete(path string, given, written any, optional []string) error {
	if given == nil && written != nil {
		return fmt.Errorf("%s is null; give it a value", cmp.Or(strings.TrimPrefix(path, "."), "the file"))
	}
	switch written := written.(type) {
	case []any:
		items, _ := given.([]any)
		for i := range min(len(items), len(written)) {
			if err := checkComplete(fmt.Sprintf("%s[%d]", path, i), items[i], written[i], optional); err != nil {
				return err
			}
		}
	case map[string]any:
		return checkMembers(path, given, written, optional)
	}
	return nil
}

func checkMembers(path string, given any, written map[string]any, optional []string) error {
	object, _ := given.(map[string]any)
	members := map[string]any{}
	for name, value := range object {
		members[foldCase(name)] = value
	}
	for _, name := range slices.Sorted(maps.Keys(written)) {
		value, present := members[foldCase(name)]
		switch {
		case !present && slices.Contains(optional, name):
		case !present:
			return fmt.Errorf("%s is missing; give it a value", strings.TrimPrefix(path+"."+name, "."))
		default:
			if err := checkComplete(path+"."+name, value, written[name], optional); err != nil {
				return err
			}
		}
	}
	return nil
}

// withLine also names what editors put in unseen, of which package json shows only the first byte.
func withLine(data []byte, err error) error {
	syntax, ok := errors.AsType[*json.SyntaxError](err)
	if !ok {
		return err
	}
	line := lineAt(data, syntax.Offset)
	switch found, size := utf8.DecodeRune(data[max(syntax.Offset-1, 0):]); {
	case size > 1:
		return fmt.Errorf("line %d: %#U is not JSON; use plain quotes and spaces", line, found)
	case found == 0:
		return fmt.Errorf("line %d: a zero byte is not JSON; save the file as UTF-8", line)
	}
	return fmt.Errorf("line %d: %w", line, err)
}

func lineAt(data []byte, offset int64) int { return 1 + bytes.Count(data[:offset], []byte("\n")) }
