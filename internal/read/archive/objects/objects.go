// Package objects stores immutable objects under keys, in a directory or an S3 bucket.
package objects

import (
	"context"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"strings"
	"time"
)

// Object is an element of a list.
type Object struct {
	Key string
	// Revision changes if the object is replaced or truncated, as far as the store shows that. It is never empty.
	Revision string
}

// Store is safe for concurrent reads. Keys have elements that are separated by slashes.
// Every call fails with ErrStalled once the store makes no progress for a timeout.
type Store interface {
	// Put creates an object, atomically and durably, unless content fails or has fewer than byteCount bytes, which must be positive.
	// It succeeds only once the store has shown the object. It never replaces one, and then fails with fs.ErrExist.
	// Calls must not overlap, and must follow Lock.
	Put(ctx context.Context, key string, byteCount int64, content io.Reader) error
	// ReadRange returns fewer than length bytes only at the end of the object. The error for a missing object matches fs.ErrNotExist.
	ReadRange(ctx context.Context, key string, offset int64, length int) ([]byte, error)
	// ListObjects yields the objects whose keys are greater than after, in ascending order. They are those in directory and in its
	// subdirectories with decimal names, and possibly deeper ones. It may lack recent objects, and ends with its first error.
	// after must not be the name of a directory, because some S3 servers then skip its keys.
	ListObjects(ctx context.Context, directory, after string) iter.Seq2[Object, error]
	// Lock prepares the store for Put, and excludes other writers if that needs it.
	Lock(ctx context.Context) (io.Closer, error)
}

// Open returns the store at a directory's path or at s3://BUCKET/PREFIX. It performs no I/O.
func Open(location string) (Store, error) { return openWithTimeout(location, stallTimeout) }

func openWithTimeout(location string, timeout time.Duration) (Store, error) {
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case isURL && scheme == "s3":
		return openBucket(location, timeout)
	case isURL || location == "" || strings.HasPrefix(location, "s3:"):
		return nil, fmt.Errorf("archive location is %q, expected a directory or s3://BUCKET/PREFIX", location)
	default:
		root, err := filepath.Abs(location)
		return newDirectoryStore(root, timeout), err
	}
}
