package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/minio/minio-go/v7"

	"keelstone.example/keelstone/internal/sys/disk"
)

// tooFewDrives is MinIO's code for an object of which it has no good copy.
const tooFewDrives = "SlowDownRead"

var errCutShort = errors.New("the server's answer broke off")

// IsUnreadable reports whether a Read has failed as it does on a bad sector, which a passing fault can too.
// A server with checksums gives no wrong bytes: it refuses, or breaks off where they begin.
func IsUnreadable(err error) bool {
	code := minio.ToErrorResponse(err).Code
	return disk.IsMediaError(err) || errors.Is(err, errCutShort) || code == tooFewDrives || code == minio.InternalError
}

func (s *s3) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return s.ReadAt(ctx, name, 0, limit)
}

// ReadAt asks for the rest of an answer that was cut short, for as long as that gets further.
// So a link that cuts long answers is not taken for a damaged object.
func (s *s3) ReadAt(ctx context.Context, name string, offset, limit int) (data []byte, err error) {
	var got download
	for tries, furthest := 0, 0; tries < s3Tries; tries++ {
		data, err = throughThrottling(s.answers, func() ([]byte, error) { return s.readRest(ctx, name, offset, limit, &got) })
		if !errors.Is(err, errCutShort) {
			break
		}
		if got.Len() > furthest {
			tries, furthest = 0, got.Len()
		}
	}
	return data, err
}

// download is the start of one version of an object.
type download struct {
	bytes.Buffer
	etag string
}

func (s *s3) readRest(ctx context.Context, name string, offset, limit int, got *download) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset+got.Len()), int64(offset+limit)-1); err != nil {
		return nil, err
	}
	body, info, header, err := s.client.GetObject(ctx, s.bucket, s.key(name), options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case code == minio.InvalidRange: // it has no further byte
		return got.Bytes(), nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	if header.Get("Content-Range") == "" { // a proxy has ignored the range
		got.Reset()
		if _, err := io.CopyN(io.Discard, body, int64(offset)); errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", errCutShort, err)
		}
	}
	if got.Len() > 0 && info.ETag != got.etag {
		return nil, errors.New("it was replaced while it was being read")
	}
	got.etag = info.ETag
	rest := int64(limit - got.Len())
	got.Grow(int(min(max(info.Size, 0), rest)) + bytes.MinRead) // a proxy may leave out the length
	if _, err := got.ReadFrom(io.LimitReader(body, rest)); err != nil && got.Len() < limit {
		return nil, fmt.Errorf("%w: %w", errCutShort, err)
	}
	return got.Bytes(), nil
}
