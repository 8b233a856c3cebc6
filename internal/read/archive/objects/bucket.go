package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	maxAttemptCount = 3
)

type bucketStore struct {
	host    string
	options minio.Options
	// client is that of the bucket's region, as far as that is known.
	client atomic.Pointer[minio.Core]
	bucket string
	// prefix is empty or ends with a slash.
	prefix  string
	timeout time.Duration
}

// openBucket takes the endpoint and the region from the query of location, or else from the environment. It takes credentials
// from the environment or the shared credentials file, and is otherwise anonymous. It never asks an instance metadata service.
func openBucket(location string, timeout time.Duration) (Store, error) {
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
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	b := &bucketStore{host: endpoint.Host, bucket: parsed.Host, prefix: strings.TrimLeft(strings.Trim(parsed.Path, "/")+"/", "/"), timeout: timeout, options: minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: isSecure, MaxRetries: maxAttemptCount, Transport: &bucketTransport{base: transport},
	}}
	if err := b.setRegion(cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))); err != nil {
		return nil, fmt.Errorf("S3 endpoint %q: %w", endpointText, err)
	}
	return b, nil
}

func (b *bucketStore) setRegion(region string) error {
	options := b.options
	options.Region = region
	client, err := minio.NewCore(b.host, &options)
	if err == nil {
		b.client.Store(client)
	}
	return err
}

// callInRegion repeats request in the region that a redirect names. The library finds that only with the permission s3:GetBucketLocation.
func (b *bucketStore) callInRegion(request func(*minio.Core) error) error {
	err := request(b.client.Load())
	if reply := minio.ToErrorResponse(err); reply.StatusCode == http.StatusMovedPermanently && reply.Region != "" && b.setRegion(reply.Region) == nil {
		return request(b.client.Load())
	}
	return err
}

// Lock excludes nobody, because each Put is independent of others.
func (b *bucketStore) Lock(context.Context) (io.Closer, error) { return io.NopCloser(nil), nil }

// Put looks for the object first, because some servers ignore If-None-Match, or refuse an overwrite like any other forbidden request.
func (b *bucketStore) Put(ctx context.Context, key string, byteCount int64, content io.Reader) error {
	if _, err := b.ReadRange(ctx, key, 0, 1); err == nil {
		return b.describeError(ctx, "write", key, fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := b.uploadObject(ctx, key, byteCount, content); err != nil {
		return err
	}
	end, err := b.ReadRange(ctx, key, byteCount-1, 2)
	if err == nil && len(end) != 1 {
		err = fmt.Errorf("its size is not %d bytes", byteCount)
	}
	if err != nil {
		return b.describeError(ctx, "write", key, fmt.Errorf("the server has accepted the object, but does not show it: %w", err))
	}
	return nil
}

func (b *bucketStore) uploadObject(ctx context.Context, key string, byteCount int64, content io.Reader) error {
	ctx, w := startWatchdog(ctx, writeTimeoutFactor*b.timeout)
	defer w.stop()
	// With a checksum, each part is received before its request starts, so slow content cannot exceed the server's idle timeout.
	options := minio.PutObjectOptions{ContentType: "application/octet-stream", SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Load().Client.PutObject(ctx, b.bucket, b.prefix+key, &contentReader{content, byteCount, w}, byteCount, options)
	return b.describeError(ctx, "write", key, err)
}

func (b *bucketStore) ReadRange(ctx context.Context, key string, offset int64, length int) (data []byte, _ error) {
	ctx, w := startWatchdog(ctx, b.timeout)
	defer w.stop()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(length)-1); err != nil {
		return nil, err
	}
	err := b.callInRegion(func(client *minio.Core) error {
		body, _, header, err := client.GetObject(ctx, b.bucket, b.prefix+key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		data, err = readRangeReply(body, header.Get("Content-Range"), offset, length)
		return err
	})
	if code := minio.ToErrorResponse(err).Code; code == minio.InvalidRange {
		return nil, nil
	} else if code == minio.AccessDenied && b.isUnlisted(ctx, key) {
		err = fs.ErrNotExist
	}
	return data, b.describeError(ctx, "read", key, err)
}

// isUnlisted reports whether a successful list lacks key. A policy that limits lists to a prefix can turn NoSuchKey into AccessDenied.
func (b *bucketStore) isUnlisted(ctx context.Context, key string) bool {
	for object := range b.client.Load().ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + key, Recursive: true}) {
		if object.Err != nil || object.Key == b.prefix+key {
			return false
		}
	}
	return ctx.Err() == nil
}

// readRangeReply fails for a reply with other bytes than the requested ones, which would look like damage of the object.
func readRangeReply(body io.Reader, contentRange string, offset int64, length int) ([]byte, error) {
	if contentRange == "" { // The server ignores Range.
		if _, err := io.CopyN(io.Discard, body, offset); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		return io.ReadAll(io.LimitReader(body, int64(length)))
	}
	var first, last int64
	var size string
	_, err := fmt.Sscanf(contentRange, "bytes %d-%d/%s", &first, &last, &size)
	isEnd := size == "*" || size == fmt.Sprint(last+1)
	if err != nil || first != offset || last < first || last-first+1 < int64(length) && !isEnd {
		return nil, fmt.Errorf("the reply has Content-Range %q, expected %d bytes from offset %d", contentRange, length, offset)
	}
	data := make([]byte, min(int64(length-1), last-first)+1)
	_, err = io.ReadFull(body, data)
	return data, err
}

func (b *bucketStore) ListObjects(ctx context.Context, directory, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		ctx, w := startWatchdog(ctx, b.timeout)
		defer w.stop()
		options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", StartAfter: b.prefix + max(after, directory+"/"), Recursive: true}
		firstKey := ""
		err := b.callInRegion(func(client *minio.Core) error {
			for object := range client.ListObjectsIter(ctx, b.bucket, options) {
				if object.Err != nil {
					return object.Err
				} else if object.Key == firstKey {
					return fmt.Errorf("the server has listed %q twice", firstKey)
				}
				firstKey = cmp.Or(firstKey, object.Key)
				w.pauseTimer()
				// Some servers ignore StartAfter.
				if object.Key > options.StartAfter && !yield(Object{strings.TrimPrefix(object.Key, b.prefix), fmt.Sprint(object.Size, " ", object.ETag)}, nil) {
					return nil
				}
				w.recordProgress()
			}
			return context.Cause(ctx) // The library then ends the list without an error.
		})
		if err != nil {
			yield(Object{}, b.describeError(ctx, "list", directory, err))
		}
	}
}

func (b *bucketStore) describeError(ctx context.Context, operation, key string, err error) error {
	switch reply := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case reply.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case reply.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.bucket, b.prefix, key, err)
}
