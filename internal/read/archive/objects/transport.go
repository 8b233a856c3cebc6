package objects

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
)

// listRootBytes is the start of a list's reply that must have its root element.
const listRootBytes = 512

// bucketTransport adds what the S3 library lacks: it reports progress to the request's watchdog, makes
// the requests that create an object conditional, and refuses successful replies that are not of S3.
type bucketTransport struct {
	base http.RoundTripper
	// isUnconditional is set once the server has refused If-None-Match as not implemented.
	isUnconditional atomic.Bool
}

func (t *bucketTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	query := request.URL.Query()
	createsObject := request.Method == http.MethodPut && !query.Has("uploadId") || request.Method == http.MethodPost && query.Has("uploadId")
	isConditional := createsObject && !t.isUnconditional.Load()
	if isConditional {
		request.Header.Set("If-None-Match", "*")
	}
	w, _ := request.Context().Value(watchdogKey{}).(*watchdog)
	if request.Body != nil && request.Body != http.NoBody {
		body := &requestBody{ReadCloser: watchBody(request.Body, w)}
		defer body.detachSource()
		request.Body, request.GetBody = body, nil
	}
	response, err := t.base.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	response.Body = watchBody(response.Body, w)
	switch {
	case isConditional && response.StatusCode == http.StatusNotImplemented:
		t.isUnconditional.Store(true)
		err = errors.New("the server does not implement If-None-Match") // The library repeats the request.
	case response.StatusCode/100 != 2:
	case strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") && response.ContentLength != 0 && request.Method == http.MethodGet:
		err = fmt.Errorf("the reply has status %d and is an HTML page", response.StatusCode)
	case query.Has("list-type"):
		err = checkListRoot(response)
	}
	if err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

// checkListRoot fails for another document than a list, which the library would take for an empty one.
func checkListRoot(response *http.Response) error {
	buffered := bufio.NewReader(response.Body)
	response.Body = struct {
		io.Reader
		io.Closer
	}{buffered, response.Body}
	start, err := buffered.Peek(listRootBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if !bytes.Contains(start, []byte("ListBucket")) {
		return fmt.Errorf("the reply has status %d and no ListBucketResult", response.StatusCode)
	}
	return nil
}

// requestBody stops reading its source after a reply. That may come early, and the library then rewinds the source for a further attempt.
type requestBody struct {
	io.ReadCloser
	mutex      sync.Mutex
	isDetached bool
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isDetached {
		return 0, io.EOF
	}
	return b.ReadCloser.Read(buffer)
}

func (b *requestBody) detachSource() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isDetached = true
}

type watchedBody struct {
	io.ReadCloser
	watchdog *watchdog
}

// watchBody returns body itself if w is nil.
func watchBody(body io.ReadCloser, w *watchdog) io.ReadCloser {
	if w == nil {
		return body
	}
	return watchedBody{body, w}
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.watchdog.recordProgress()
	}
	return count, err
}
