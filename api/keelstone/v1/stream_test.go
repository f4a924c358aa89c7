package keelstonev1

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
)

// FuzzBatch compares Next and Append with the standard decoder and encoder.
func FuzzBatch(f *testing.F) {
	f.Add([]byte(Batch{}.Append(&StreamRequest{Tag: 1, Spend: []byte("spend")}).Append(&StreamRequest{})))
	f.Add([]byte("\x10\x01\x0a\x02\x08\x07\x1a\x00")) // among fields of a later version
	f.Fuzz(func(t *testing.T, data []byte) {
		var want ExchangeRequest
		wantErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, &want)
		var got ExchangeRequest
		var rebuilt Batch
		item, rest, err := Batch(data).Next()
		for ; item != nil && err == nil; item, rest, err = rest.Next() {
			r := new(StreamRequest)
			if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(item, r) == nil {
				got.Requests, rebuilt = append(got.Requests, r), rebuilt.Append(r)
			}
		}
		if wantErr != nil {
			return
		}
		if err != nil || !proto.Equal(&got, &want) {
			t.Fatalf("read %v, %v; want %v", &got, err, &want)
		}
		if standard, _ := proto.Marshal(&want); !bytes.Equal(rebuilt, standard) {
			t.Fatalf("wrote %x, want %x", rebuilt, standard)
		}
	})
}
