package objects

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	maxAttemptCount = 3
	// readTimeout bounds one ReadRange. A Put gets putTimeout, and the time of its bytes at minBytesPerSecond.
	readTimeout, putTimeout = 30 * time.Second, 5 * time.Minute
	minBytesPerSecond       = 50_000
)

type bucketStore struct {
	client minio.Core
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

// openBucket takes the endpoint and the region from the query of location, or else from the environment. It takes credentials
// from the environment or the shared credentials file, and is otherwise anonymous. It never asks an instance metadata service.
func openBucket(location string) (Store, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil || s3utils.CheckValidBucketName(parsed.Host) != nil {
		return nil, fmt.Errorf("archive location is not of the form s3://BUCKET/PREFIX[?endpoint=URL&region=NAME]")
	}
	query := parsed.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("archive location has the parameter %q, expected endpoint or region", name)
		}
	}
	endpointText := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint)
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("S3 endpoint is %q, expected http://HOST[:PORT] or https://HOST[:PORT]", endpointText)
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", MaxRetries: maxAttemptCount,
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %q: %w", endpointText, err)
	}
	return &bucketStore{client: *client, bucket: parsed.Host, prefix: strings.TrimLeft(strings.Trim(parsed.Path, "/")+"/", "/")}, nil
}

// Lock excludes nobody, because each Put is independent of others.
func (b *bucketStore) Lock() (io.Closer, error) { return io.NopCloser(nil), nil }

func (b *bucketStore) Put(ctx context.Context, key string, byteCount int64, content io.Reader) error {
	ctx, cancel := context.WithTimeout(ctx, putTimeout+time.Duration(byteCount/minBytesPerSecond)*time.Second)
	defer cancel()
	// With a checksum, each part is received before its request starts, so slow content cannot exceed the server's idle timeout.
	options := minio.PutObjectOptions{ContentType: "application/octet-stream", SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+key, &exactReader{content, byteCount}, byteCount, options)
	return b.describeError("write", key, err)
}

// exactReader fails if its source ends early. The S3 library would store the shorter object.
type exactReader struct {
	source         io.Reader
	remainingBytes int64
}

func (r *exactReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.remainingBytes -= int64(count); err != nil && r.remainingBytes > 0 {
		err = fmt.Errorf("content lacks %d bytes: %w", r.remainingBytes, err)
	}
	return count, err
}

func (b *bucketStore) ReadRange(ctx context.Context, key string, offset int64, length int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(length)-1); err != nil {
		return nil, err
	}
	body, information, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+key, options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange {
		return nil, nil
	} else if err != nil {
		return nil, b.describeError("read", key, err)
	}
	defer body.Close()
	data := make([]byte, min(int64(length), max(0, information.Size)))
	_, err = io.ReadFull(body, data)
	return data, b.describeError("read", key, err)
}

func (b *bucketStore) ListKeys(ctx context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", StartAfter: b.prefix + max(after, directory+"/"), Recursive: true}
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if !yield(strings.TrimPrefix(object.Key, b.prefix), b.describeError("list", directory, object.Err)) || object.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The library then ends the list without an error.
			yield("", context.Cause(ctx))
		}
	}
}

func (b *bucketStore) describeError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.bucket, b.prefix, key, err)
}
