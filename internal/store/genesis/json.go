package genesis

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

// readJSON reads a sequence of objects, bare as in JSON Lines or inside arrays.
func readJSON(text *bufio.Reader, rows *rowParser) error {
	m := &meter{from: text, line: 1}
	d := json.NewDecoder(m)
	d.UseNumber()
	inArray := false
	for {
		d.More() // moves past blank space, to the line of the next token
		token, err := d.Token()
		line := m.advance(d.InputOffset())
		switch {
		case errors.Is(err, io.EOF) && !inArray:
			return nil
		case err != nil:
			return badJSON(line, err)
		case token == json.Delim('[') && !inArray, token == json.Delim(']'):
			inArray = !inArray
		case token != json.Delim('{'):
			return lineError(line, "each row must be an object with the keys %s", neededNames)
		default:
			if err := readObject(d, line, rows); err != nil {
				return err
			}
		}
	}
}

func badJSON(line uint64, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return lineError(line, "the file is cut short")
	}
	if _, syntax := errors.AsType[*json.SyntaxError](err); syntax || errors.Is(err, errLongRow) {
		return lineError(line, "the row is not valid JSON: %v", err)
	}
	return err
}

// readObject reads on from an object's opening brace. It goes key by key
// because decoding into a map would hide a key that is given twice.
func readObject(d *json.Decoder, line uint64, rows *rowParser) error {
	var keys, values []string
	for {
		token, err := d.Token()
		if err != nil {
			return badJSON(line, err)
		}
		key, ok := token.(string)
		if !ok {
			break // the closing brace
		}
		var value any
		if err := d.Decode(&value); err != nil {
			return badJSON(line, err)
		}
		if holdsState(value) {
			return lineError(line, "%.40q has states inside it; give each state an object of its own, one a line or all in one array", key)
		}
		text, ok := value.(string)
		if !ok {
			text = fmt.Sprintf("<not a string: %v>", value) // which no field accepts
		}
		keys = append(keys, key)
		values = append(values, text)
	}
	c := findColumns(keys)
	if err := c.check(line, keys); err != nil {
		return err
	}
	return rows.parse(line, &c, values)
}

// holdsState reports whether a value has a row inside it, at any depth.
func holdsState(value any) bool {
	switch value := value.(type) {
	case []any:
		return slices.ContainsFunc(value, holdsState)
	case map[string]any:
		c := findColumns(slices.Collect(maps.Keys(value)))
		return c.complete() || holdsState(slices.Collect(maps.Values(value)))
	}
	return false
}
