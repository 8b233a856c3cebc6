// Package objects stores immutable objects under keys, in a directory or an S3 bucket.
package objects

import (
	"context"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"strings"
)

// Store is safe for concurrent reads. Keys have elements that are separated by slashes.
type Store interface {
	// Put creates or replaces an object, atomically and durably, unless content fails or has fewer than byteCount bytes.
	// Calls must not overlap, and must follow Lock.
	Put(ctx context.Context, key string, byteCount int64, content io.Reader) error
	// ReadRange returns fewer than length bytes only at the end of the object. The error for a missing object matches fs.ErrNotExist.
	ReadRange(ctx context.Context, key string, offset int64, length int) ([]byte, error)
	// ListKeys yields the keys within directory that are greater than after, in ascending order. It ends with its first error.
	// after must not be the name of a directory, because some S3 servers then skip its keys.
	ListKeys(ctx context.Context, directory, after string) iter.Seq2[string, error]
	// Lock prepares the store for Put, and excludes other writers if that needs it.
	Lock() (io.Closer, error)
}

// Open returns the store at a directory's path or at s3://BUCKET/PREFIX. It performs no I/O.
func Open(location string) (Store, error) {
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case isURL && scheme == "s3":
		return openBucket(location)
	case isURL || location == "":
		return nil, fmt.Errorf("archive location is %q, expected a directory or s3://BUCKET/PREFIX", location)
	default:
		root, err := filepath.Abs(location)
		return directoryStore{root}, err
	}
}
