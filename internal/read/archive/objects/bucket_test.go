package objects_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects/objectstest"
)

func TestMain(m *testing.M) {
	objectstest.SetCredentials()
	m.Run()
}

func startMock(t *testing.T, fault objectstest.Fault) *objectstest.Mock {
	mock := objectstest.StartMock(t, map[string][]byte{"a/1/1": []byte("first"), "a/1/2": []byte("second")})
	mock.SetFault(fault)
	return mock
}

func TestFaultyServerGivesTheRightAnswerOrAnError(t *testing.T) {
	t.Parallel()
	for name, fault := range objectstest.Faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mock := startMock(t, fault)
			store, ctx := openStore(t, mock.GetLocation("")), t.Context()
			isTolerated := strings.HasPrefix(name, "omits") || strings.HasPrefix(name, "answers") || strings.HasSuffix(name, "start-after") || strings.HasSuffix(name, "If-None-Match")
			if data, err := store.ReadRange(ctx, "a/1/2", 2, 10); err == nil || isTolerated {
				require.Equal(t, "cond", string(data), err)
			}
			if keys, err := listKeys(ctx, store, "a/1/1"); err == nil && name != "lists late" || isTolerated {
				require.Equal(t, []string{"a/1/2"}, keys, err)
			}
			require.Error(t, store.Put(ctx, "a/1/1", 5, strings.NewReader("other")))
			err := store.Put(ctx, "a/1/3", 5, strings.NewReader("third"))
			stored, overwriteCount := mock.GetObjects()
			if require.Zero(t, overwriteCount); err == nil || isTolerated {
				require.NoError(t, err)
				require.Equal(t, "third", string(stored["a/1/3"]))
			}
		})
	}
}

func TestPutLosesARaceWithoutReplacingTheObject(t *testing.T) {
	t.Parallel()
	mock := startMock(t, func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodGet {
			objectstest.WriteError(writer, http.StatusNotFound, "NoSuchKey")
		} else {
			serve(writer, request)
		}
	})
	require.ErrorIs(t, openStore(t, mock.GetLocation("")).Put(t.Context(), "a/1/1", 5, strings.NewReader("other")), fs.ErrExist)
}

func TestStalledReplyTimesOut(t *testing.T) {
	t.Parallel()
	mock := startMock(t, func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "new") {
			serve(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
		if request.Method == http.MethodGet {
			_ = http.NewResponseController(writer).Flush()
		}
		<-request.Context().Done()
	})
	store, err := objects.OpenWithTimeout(mock.GetLocation(""), 100*time.Millisecond)
	require.NoError(t, err)
	_, err = listKeys(t.Context(), store, "")
	require.ErrorIs(t, err, objects.ErrStalled)
	_, err = store.ReadRange(t.Context(), "a/1/1", 0, 5)
	require.ErrorIs(t, err, objects.ErrStalled)
	require.ErrorIs(t, store.Put(t.Context(), "a/new", 1, strings.NewReader("a")), objects.ErrStalled)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestSlowReplyOrContentIsNoStall(t *testing.T) {
	t.Parallel()
	const timeout, byteCount = 3 * time.Second, 40
	newSlowReader := func(delay time.Duration, text string) io.Reader {
		source := iotest.OneByteReader(strings.NewReader(text))
		return readerFunc(func(buffer []byte) (int, error) {
			if len(text) > 0 {
				time.Sleep(delay)
				text = text[1:]
			}
			return source.Read(buffer)
		})
	}
	mock := startMock(t, func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if !strings.HasSuffix(request.URL.Path, "slow") {
			serve(writer, request)
			return
		}
		writer.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
		for range byteCount {
			fmt.Fprint(writer, "a")
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(3 * timeout / 2 / byteCount)
		}
	})
	store, err := objects.OpenWithTimeout(mock.GetLocation(""), timeout)
	require.NoError(t, err)
	written := make(chan error, 1)
	go func() { written <- store.Put(t.Context(), "a/new", 1, newSlowReader(2*timeout+time.Second, "a")) }()
	data, err := store.ReadRange(t.Context(), "a/slow", 0, byteCount)
	require.NoError(t, err)
	require.Len(t, data, byteCount)
	require.NoError(t, <-written)
}

func TestRedirectNamesTheRegion(t *testing.T) {
	t.Parallel()
	mock := startMock(t, func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/") {
			serve(writer, request)
			return
		}
		writer.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		objectstest.WriteError(writer, http.StatusMovedPermanently, "PermanentRedirect")
	})
	keys, err := listKeys(t.Context(), openStore(t, mock.GetLocation("")), "")
	require.NoError(t, err)
	require.Len(t, keys, 2)
	require.NoError(t, openStore(t, mock.GetLocation("")).Put(t.Context(), "a/new", 1, strings.NewReader("a")))
}
