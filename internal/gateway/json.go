package gateway

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// jsonCodec is protobuf's JSON, made kinder to a person with curl: fields keep
// their names from the .proto, false and zero are shown, and a misspelt field
// is an error.
type jsonCodec struct{ name string }

var jsonStyle = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(m any) ([]byte, error) {
	switch m := m.(type) {
	case *pb.Batch:
		var response pb.ExchangeResponse
		if err := response.UnmarshalVTUnsafe(*m); err != nil {
			return nil, err
		}
		return jsonStyle.Marshal(&response)
	case proto.Message:
		return jsonStyle.Marshal(m)
	}
	return nil, fmt.Errorf("%T is not a protobuf message", m)
}

func (jsonCodec) Unmarshal(data []byte, m any) (err error) {
	switch m := m.(type) {
	case *pb.Batch:
		var request pb.ExchangeRequest
		err = protojson.Unmarshal(data, &request)
		if err == nil {
			*m, err = request.MarshalVT()
		}
		return err
	case proto.Message:
		if len(data) == 0 {
			return nil
		}
		return protojson.Unmarshal(data, m)
	}
	return fmt.Errorf("%T is not a protobuf message", m)
}
