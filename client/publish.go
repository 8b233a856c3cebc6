package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strings"
	"sync"
)

const maxReplyBytes = 64 << 10

// Publisher is the HTTP API of a network's publisher.
type Publisher struct {
	// URL is the API's base URL, such as "http://127.0.0.1:8080".
	URL string
	// Token is the content of the publisher's token file.
	Token string
	// HTTPClient defaults to http.DefaultClient. A timeout on it must allow one
	// round interval for each round that the data fills.
	HTTPClient *http.Client
}

// APIError is a refusal by the publisher.
type APIError struct {
	StatusCode int `json:"-"`
	// Code is, for example, "unauthorized", "too_large", or "queue_full", after
	// which the same call can be repeated later.
	Code    string `json:"error"`
	Message string `json:"message"`
}

func (e *APIError) Error() string {
	return fmt.Sprintf("publisher replied %d %s: %s", e.StatusCode, e.Code, e.Message)
}

// Publish streams data to the publisher, and returns its reference once all its
// rounds are released. After an error other than an *APIError the data may still
// be published, and repeating the call publishes a second copy.
func (p Publisher) Publish(ctx context.Context, data io.Reader) (Reference, error) {
	body := &hashingReader{source: data, digest: sha256.New()}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(p.URL, "/")+"/v1/data", body)
	if err != nil {
		return Reference{}, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(p.Token))
	request.Header.Set("Content-Type", "application/octet-stream")
	request.Header.Set("Expect", "100-continue") // A wrong token is refused before the upload.
	response, err := cmp.Or(p.HTTPClient, http.DefaultClient).Do(request)
	if err != nil {
		return Reference{}, err
	}
	defer response.Body.Close()
	var reply struct {
		APIError
		Reference Reference `json:"reference"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxReplyBytes)).Decode(&reply); err != nil {
		return Reference{}, fmt.Errorf("POST %s: invalid reply with status %d: %w", request.URL.Redacted(), response.StatusCode, err)
	}
	if reply.StatusCode = response.StatusCode; reply.StatusCode != http.StatusOK {
		return Reference{}, &reply.APIError
	}
	if length, digest := body.getSummary(); reply.Reference.Length() != length || reply.Reference.Digest() != digest {
		return Reference{}, fmt.Errorf("the publisher's reference names %d bytes with SHA-256 %x, but %d bytes with SHA-256 %x were sent",
			reply.Reference.Length(), reply.Reference.Digest(), length, digest)
	}
	return reply.Reference, nil
}

// hashingReader has a mutex because net/http may read a body after Do returns.
type hashingReader struct {
	source io.Reader

	mutex  sync.Mutex
	digest hash.Hash
	length int64
}

func (r *hashingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.digest.Write(buffer[:count])
	r.length += int64(count)
	return count, err
}

func (r *hashingReader) getSummary() (length int64, digest [sha256.Size]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.length, [sha256.Size]byte(r.digest.Sum(nil))
}
