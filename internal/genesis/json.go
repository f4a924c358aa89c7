package genesis

import (
	"encoding/json"
	"errors"
	"io"
)

// readJSON reads a sequence of objects, bare as in JSON Lines or inside arrays.
func readJSON(text *meter, add func(row) error) error {
	d, inArray := json.NewDecoder(text), false
	for {
		d.More() // moves past blank space, to the line of the next token
		line := text.lineAt(d.InputOffset())
		token, err := d.Token()
		switch {
		case errors.Is(err, io.EOF) && !inArray:
			return nil
		case err != nil:
			return badJSON(line, err)
		case token == json.Delim('[') && !inArray, token == json.Delim(']'):
			inArray = !inArray
			continue
		case token != json.Delim('{'):
			return lineError(line, `each row must be an object like {"state_id": "...", "payload": "..."}`)
		}
		r, err := readObject(d, text.lineAt(d.InputOffset()))
		if err != nil {
			return err
		}
		if err := add(r); err != nil {
			return err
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
func readObject(d *json.Decoder, line uint64) (row, error) {
	var keys []string
	var values []json.RawMessage
	for {
		token, err := d.Token()
		if err != nil {
			return row{}, badJSON(line, err)
		}
		key, ok := token.(string)
		if !ok {
			break // the closing brace
		}
		var value json.RawMessage
		if err := d.Decode(&value); err != nil {
			return row{}, badJSON(line, err)
		}
		keys, values = append(keys, key), append(values, value)
	}
	at, err := findFields(keys)
	if err != nil {
		return row{}, lineError(line, "%v", err)
	}
	var cells [2]string
	for f, i := range at {
		if i >= 0 && json.Unmarshal(values[i], &cells[f]) != nil {
			return row{}, lineError(line, "%v must be a string of 64 hex digits, but is %.80s", field(f), values[i])
		}
	}
	return parseRow(line, cells)
}
