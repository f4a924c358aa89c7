package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// s3Tries is how often the client sends a request that fails on the
	// server, with growing, random waits. Callers then try again later.
	s3Tries = 4
	// throttledFor is how long a request is sent again while the server asks for a lower rate.
	// It is less than the patience, so that the caller gets the server's own reason.
	throttledFor = patience / 2
	// downAfter is how long a server that answers with a plain 503 must have served nothing to count as down.
	downAfter = 10 * time.Second
	// idleConnections lets a reader that is far behind use its connections again.
	idleConnections = 512
	// conflictWait follows S3's answer that another write of the name is under way.
	conflictWait = 200 * time.Millisecond
)

// s3Place is s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
type s3Place struct {
	bucket, prefix, region string
	endpoint               *url.URL
}

func parseS3(place string) (s3Place, error) {
	u, err := url.Parse(place)
	if err != nil || !strings.HasPrefix(place, s3Scheme) {
		return s3Place{}, errors.New("the archive's place must be a folder, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME")
	}
	if u.User != nil {
		return s3Place{}, errors.New("the archive's URL must not hold credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if err := s3utils.CheckValidBucketNameStrict(u.Host); err != nil {
		return s3Place{}, fmt.Errorf("the archive's bucket %q: %w", u.Host, err)
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return s3Place{}, fmt.Errorf("the archive's URL: %w", err)
	}
	for key := range query {
		if key != "endpoint" && key != "region" {
			return s3Place{}, fmt.Errorf("the archive's URL has the option %q, and only endpoint and region exist", key)
		}
	}
	p := s3Place{bucket: u.Host, prefix: strings.Trim(u.Path, "/"), region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"))}
	p.endpoint, err = url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || !isServer(p.endpoint) {
		return s3Place{}, errors.New("the archive's endpoint must be http://HOST[:PORT] or https://HOST[:PORT]")
	}
	return p, nil
}

func isServer(u *url.URL) bool {
	web := u.Scheme == "http" || u.Scheme == "https"
	return web && u.Host != "" && u.User == nil && strings.Trim(u.Path, "/") == ""
}

// s3 is a bucket on a server that speaks S3's API.
type s3 struct {
	s3Place
	client  *minio.Core
	answers *s3Answers
}

// openS3 takes credentials from the environment or AWS's shared files. It asks
// no metadata service for them.
func openS3(place string) (Bucket, error) {
	p, err := parseS3(place)
	if err != nil {
		return nil, err
	}
	secure := p.endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = idleConnections, idleConnections
	answers := &s3Answers{RoundTripper: transport}
	client, err := minio.NewCore(p.endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: secure, Region: p.region, MaxRetries: s3Tries, Transport: answers,
	})
	return &s3{p, client, answers}, err
}

func (s *s3) key(name string) string { return path.Join(s.prefix, name) }

// throughThrottling repeats a request for as long as the server only asks for a lower rate. Such a
// server is up, and serves some requests. A job of hundreds, which starts again if one fails, would
// never end if each had only s3Tries. The client's waits between those are what lowers the rate.
// A proxy gives a plain 503 both over its limit and when its server is down. Other requests show which.
func throughThrottling[T any](answers *s3Answers, request func() (T, error)) (T, error) {
	for began := time.Now(); ; {
		result, err := request()
		answer := minio.ToErrorResponse(err)
		throttled := answer.Code == "SlowDown" || answer.StatusCode == http.StatusTooManyRequests ||
			answer.StatusCode == http.StatusServiceUnavailable && answer.Code != tooFewDrives && answers.servedWithin(downAfter)
		if !throttled || time.Since(began) > throttledFor {
			return result, err
		}
	}
}

// Create is one PUT with If-None-Match. Its MD5 lets the server refuse a body
// that was damaged on the way, and buckets with Object Lock require one.
//
// If the answer to a PUT that worked is lost, the retry finds the name taken. So
// fs.ErrExist does not show that someone else wrote the object.
func (s *s3) Create(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return s.put(ctx, name, data, options)
}

// Replace needs no right to delete. A bucket with versions keeps the old object too.
func (s *s3) Replace(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, data, minio.PutObjectOptions{})
}

func (s *s3) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	sum := md5.Sum(data)
	options.ContentType, options.DisableContentSha256 = "application/octet-stream", true
	for try := 1; ; try++ {
		_, err := throughThrottling(s.answers, func() (minio.UploadInfo, error) {
			return s.client.PutObject(ctx, s.bucket, s.key(name), bytes.NewReader(data), int64(len(data)), base64.StdEncoding.EncodeToString(sum[:]), "", options)
		})
		switch status := minio.ToErrorResponse(err).StatusCode; {
		case status == http.StatusPreconditionFailed:
			return fs.ErrExist
		case status != http.StatusConflict || try == s3Tries:
			return err
		}
		time.Sleep(conflictWait)
	}
}

func (s *s3) List(ctx context.Context, folder string) ([]Entry, error) {
	return throughThrottling(s.answers, func() ([]Entry, error) { return s.list(ctx, folder) })
}

// list follows S3's continuation tokens, since a page holds at most 1,000 names.
func (s *s3) list(ctx context.Context, folder string) ([]Entry, error) {
	var entries []Entry
	prefix := s.key(folder) + "/"
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, FetchOwner: new(false)}) {
		if object.Err != nil {
			return nil, object.Err
		}
		// Tools that copy folders to S3 add an empty object under each folder's own name.
		if name := strings.Trim(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
			entries = append(entries, Entry{name, object.Size})
		}
	}
	// Each page gives its folders after its objects, and some servers do not sort at all.
	slices.SortFunc(entries, byName)
	return entries, ctx.Err()
}

// Delete makes one request for each 1,000 names, and then lists the folder. The client passes over
// some of the server's refusals, and takes a key that the answer leaves out for deleted.
func (s *s3) Delete(ctx context.Context, folder string, names []string) error {
	_, err := throughThrottling(s.answers, func() (_ any, err error) {
		objects := make(chan minio.ObjectInfo, len(names))
		for _, name := range names {
			objects <- minio.ObjectInfo{Key: s.key(path.Join(folder, name))}
		}
		close(objects)
		for failure := range s.client.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
			err = cmp.Or(err, failure.Err)
		}
		return nil, cmp.Or(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	left, err := s.List(ctx, folder)
	for _, name := range names {
		if _, found := slices.BinarySearchFunc(left, Entry{Name: name}, byName); found {
			return fmt.Errorf("the server has not deleted %s", name)
		}
	}
	return err
}
