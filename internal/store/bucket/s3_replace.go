package bucket

import (
	"bytes"
	"context"

	"github.com/minio/minio-go/v7"
)

// Replace needs no right to delete. A bucket with versions keeps the old object too.
func (s *s3) Replace(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, s3Patience)
	defer cancel()
	options := minio.PutObjectOptions{ContentType: "application/octet-stream", SendContentMd5: true, DisableMultipart: true}
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.key(name), bytes.NewReader(data), int64(len(data)), options)
	return err
}
