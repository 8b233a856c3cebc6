package objects_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects/objectstest"
)

func openStore(t *testing.T, location string) objects.Store {
	store, err := objects.Open(location)
	require.NoError(t, err)
	return store
}

func listKeys(ctx context.Context, store objects.Store, after string) (keys []string, _ error) {
	for object, err := range store.ListObjects(ctx, "a", after) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}

func checkContract(t *testing.T, store objects.Store) {
	ctx := t.Context()
	lock, err := store.Lock(t.Context())
	require.NoError(t, err)
	defer lock.Close()
	requireKeys := func(after string, expected ...string) {
		keys, err := listKeys(ctx, store, after)
		require.NoError(t, err)
		require.Equal(t, expected, keys)
	}
	requireKeys("")
	for _, key := range []string{"a/2/5", "a/1/3", "ab/1", "a/1/1", "a/3/7"} {
		require.NoError(t, store.Put(ctx, key, int64(len(key)), strings.NewReader(key)))
	}
	requireKeys("", "a/1/1", "a/1/3", "a/2/5", "a/3/7")
	requireKeys("a/1/2", "a/1/3", "a/2/5", "a/3/7")
	requireKeys("a/2/5", "a/3/7")
	requireKeys("a/25/0", "a/3/7")
	requireKeys("a/4/0")
	_, err = store.ReadRange(ctx, "a/1/2", 0, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)

	for _, size := range []int{100, 20 << 20} { // The larger one has two parts on S3.
		content := make([]byte, size)
		rand.Read(content)
		key := fmt.Sprint("b/", size)
		for _, end := range []error{io.EOF, io.ErrUnexpectedEOF, errors.New("the network failed")} {
			incomplete := io.MultiReader(bytes.NewReader(make([]byte, size-1)), iotest.ErrReader(end))
			require.Error(t, store.Put(ctx, key, int64(size), incomplete))
		}
		require.NoError(t, store.Put(ctx, key, int64(size), iotest.HalfReader(bytes.NewReader(content))), "a failed write leaves no object")
		require.ErrorIs(t, store.Put(ctx, key, int64(size), bytes.NewReader(make([]byte, size))), fs.ErrExist)
		for _, offset := range []int{0, size - 50, size - 10, size, size + 1} {
			data, err := store.ReadRange(ctx, key, int64(offset), 50)
			require.NoError(t, err)
			require.Equal(t, string(content[min(size, offset):min(size, offset+50)]), string(data))
		}
	}
}

func TestDirectoryKeepsTheContract(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "new", "archive")
	store := openStore(t, path)
	_, err := listKeys(t.Context(), store, "")
	require.Error(t, err, "a missing directory is not an empty archive")
	checkContract(t, store)
	lock, err := store.Lock(t.Context())
	require.NoError(t, err)
	defer lock.Close()
	_, err = openStore(t, path).Lock(t.Context())
	require.ErrorIs(t, err, vfs.ErrLocked)
}

func TestBucketKeepsTheContract(t *testing.T) {
	server := objectstest.StartServer(t)
	for name, value := range server.GetEnvironment() {
		t.Setenv(name, value)
	}
	checkContract(t, openStore(t, server.GetLocation("some/prefix/")))

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := listKeys(canceled, openStore(t, server.GetLocation("some/prefix")), "")
	require.Error(t, err, "an interrupted list is not a short one")
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://"+server.Address)
	keys, err := listKeys(t.Context(), openStore(t, fmt.Sprintf("s3://%s/some/prefix", objectstest.Bucket)), "a/3/0")
	require.NoError(t, err)
	require.Equal(t, []string{"a/3/7"}, keys)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, err = openStore(t, server.GetLocation("some/prefix")).ReadRange(t.Context(), "b/100", 0, 1)
	require.ErrorContains(t, err, "signature")
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestMalformedLocationsAreRefused(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"", "https://127.0.0.1/a", "s3://", "s3:/bucket/a", "s3://key:secret@bucket/a", "s3://bucket?endpiont=x", "s3://bucket?endpoint=127.0.0.1:1"} {
		_, err := objects.Open(location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "secret")
	}
}
