package client_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// roundTripFunc is a publisher's API without sockets, for virtual time.
type roundTripFunc func(*http.Request) (statusCode int, body string, err error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	statusCode, body, err := f(request)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: statusCode, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func submitInMemory(t *testing.T, standbyURLs []string, data io.Reader, handle roundTripFunc) error {
	_, err := client.Publisher{URL: "http://first", StandbyURLs: standbyURLs, Token: rand.Text(), HTTPClient: &http.Client{Transport: handle}}.Publish(t.Context(), data)
	return err
}

// answerAsActive answers any request as the active publisher of a term does.
func answerAsActive(request *http.Request, termCounter int) (int, string, error) {
	if request.Method == http.MethodGet {
		return http.StatusOK, fmt.Sprintf(`{"state": "active", "term": {"counter": %d}}`, termCounter), nil
	}
	data, err := io.ReadAll(request.Body)
	return http.StatusOK, fmt.Sprintf(`{"reference": %q}`, round.Reference{Round: round.ID{Number: 1}, Length: int64(len(data)), Digest: sha256.Sum256(data)}), err
}

// failAfter resets the connection of request after delay.
func failAfter(request *http.Request, delay time.Duration) (int, string, error) {
	select {
	case <-time.After(delay):
		return 0, "", syscall.ECONNRESET
	case <-request.Context().Done():
		return 0, "", request.Context().Err()
	}
}

func TestEarlierRetryDoesNotShortenTheWaitForAFailover(t *testing.T) {
	for _, crashDelay := range []time.Duration{50 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			crashAt, uploadCount := time.Now().Add(crashDelay), 0
			require.NoError(t, submitInMemory(t, []string{"http://second"}, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
				switch isFirst := request.URL.Host == "first"; {
				case !isFirst && time.Since(crashAt) > 40*time.Second:
					return answerAsActive(request, 2)
				case !isFirst || time.Since(crashAt) >= 0:
					return failAfter(request, 0)
				case request.Method == http.MethodGet:
					return answerAsActive(request, 1)
				}
				if uploadCount++; uploadCount == 1 {
					return failAfter(request, 0)
				}
				return failAfter(request, time.Until(crashAt))
			}))
		})
	}
}

func TestSubmitEndsAMinuteAfterThePublisherPauses(t *testing.T) {
	for _, standbyURLs := range [][]string{nil, {"http://second"}} {
		synctest.Test(t, func(t *testing.T) {
			pauseAt := time.Now().Add(10 * time.Minute)
			err := submitInMemory(t, standbyURLs, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
				if request.Method == http.MethodGet && request.URL.Host == "first" && time.Now().Before(pauseAt) {
					return answerAsActive(request, 1)
				}
				return failAfter(request, time.Hour)
			})
			require.ErrorIs(t, err, client.ErrNoActivePublisher)
			require.InDelta(t, client.DefaultFailoverTimeout, time.Since(pauseAt), float64(15*time.Second))
		})
	}
}

func TestOutageShorterThanTheTimeoutLosesNoReply(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, time.Hour} { // A probe is refused, or times out.
		for offset := range 20 {
			synctest.Test(t, func(t *testing.T) {
				outageAt := time.Now().Add(time.Duration(offset) * time.Second)
				require.NoError(t, submitInMemory(t, nil, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
					if elapsed := time.Since(outageAt); request.Method == http.MethodGet && elapsed >= 0 && elapsed < client.DefaultFailoverTimeout-time.Second {
						return failAfter(request, failureDelay)
					}
					statusCode, reply, _ := answerAsActive(request, 1)
					if request.Method == http.MethodPost {
						time.Sleep(2 * client.DefaultFailoverTimeout)
					}
					return statusCode, reply, request.Context().Err()
				}))
			})
		}
	}
}

func TestUploadThatSaturatesTheLinkIsNotTakenForAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, submitInMemory(t, nil, strings.NewReader("sixteen bytes..."), func(request *http.Request) (int, string, error) {
			if request.Method == http.MethodGet {
				return failAfter(request, time.Hour)
			}
			var received bytes.Buffer
			for err := error(nil); err == nil; time.Sleep(20 * time.Second) {
				_, err = io.CopyN(&received, request.Body, 1)
			}
			statusCode, body, _ := answerAsActive(&http.Request{Body: io.NopCloser(&received)}, 1)
			return statusCode, body, request.Context().Err()
		}))
	})
}

func TestLargeFileAnnouncesItsLength(t *testing.T) {
	data := bytes.NewReader(make([]byte, 3<<20))
	_, err := data.Seek(1<<20, io.SeekStart)
	require.NoError(t, err)
	require.NoError(t, submitInMemory(t, nil, data, func(request *http.Request) (int, string, error) {
		assert.True(t, request.Method == http.MethodGet || request.ContentLength == 2<<20)
		return answerAsActive(request, 1)
	}))
}

func TestFailedCallNoLongerReadsItsData(t *testing.T) {
	data := strings.NewReader("data")
	var body io.Reader
	require.Error(t, submitInMemory(t, nil, data, func(request *http.Request) (int, string, error) {
		body = request.Body
		return http.StatusServiceUnavailable, `{"error": "standby"}`, nil
	}))
	_, err := io.ReadAll(body) // net/http may do so after an early response.
	require.Error(t, err)
	require.Equal(t, 4, data.Len())
}

func TestPublishersThatFailInTurnEndTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		err := submitInMemory(t, []string{"http://second"}, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
			if request.Method == http.MethodGet || time.Since(startedAt) > time.Hour {
				return answerAsActive(request, 1+int(time.Since(startedAt)/(20*time.Second)))
			}
			return http.StatusServiceUnavailable, `{"error": "disk_failure"}`, nil
		})
		require.ErrorContains(t, err, "disk_failure")
	})
}

func TestSizeLimitOfAProxyIsARefusal(t *testing.T) {
	require.ErrorContains(t, submitInMemory(t, nil, strings.NewReader("data"), func(*http.Request) (int, string, error) {
		return http.StatusRequestEntityTooLarge, "<html>", nil
	}), "too_large")
}

func TestIdleStreamDoesNotHideARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, producer := io.Pipe()
		defer producer.Close()
		require.ErrorContains(t, submitInMemory(t, nil, stream, func(request *http.Request) (int, string, error) {
			if request.Method == http.MethodGet {
				return answerAsActive(request, 1)
			}
			go func() { _, _ = io.Copy(io.Discard, request.Body) }()
			time.Sleep(30 * time.Second)
			return http.StatusServiceUnavailable, `{"error": "unavailable"}`, nil
		}), "unavailable")
	})
}

func TestProbeThatWaitsAtAConnectionLimitShowsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &http.Transport{MaxConnsPerHost: 1, DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, server := net.Pipe()
			go func() {
				defer server.Close()
				if request, err := http.ReadRequest(bufio.NewReader(server)); err == nil {
					_, reply, _ := answerAsActive(request, 1)
					if request.Method == http.MethodPost {
						time.Sleep(5 * client.DefaultFailoverTimeout)
					}
					fmt.Fprintf(server, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(reply), reply)
				}
			}()
			return conn, nil
		}}
		_, err := client.Publisher{URL: "http://first", HTTPClient: &http.Client{Transport: transport}}.Publish(t.Context(), strings.NewReader("data"))
		require.NoError(t, err)
	})
}

func TestPublisherUsesTheConfiguredDefaultClient(t *testing.T) {
	original := http.DefaultClient
	defer func() { http.DefaultClient = original }()
	http.DefaultClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (int, string, error) { return answerAsActive(request, 1) })}
	_, err := client.Publisher{URL: "memory://first"}.Publish(t.Context(), strings.NewReader("data"))
	require.NoError(t, err)
}

func TestResetConnectionToTheOnlyURLIsRepeatedOnceWithItsKey(t *testing.T) {
	for resetCount, expected := range map[int]error{1: nil, 2: syscall.ECONNRESET} {
		var keys []string
		err := submitInMemory(t, nil, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
			statusCode, reply, err := answerAsActive(request, 1)
			if request.Method == http.MethodPost {
				if keys = append(keys, request.Header.Get("Idempotency-Key")); len(keys) <= resetCount {
					return failAfter(request, 0)
				}
			}
			return statusCode, reply, err
		})
		require.ErrorIs(t, err, expected)
		require.Equal(t, []string{keys[0], keys[0]}, keys)
	}
}

func TestWriteAfterAResetIsRepeatedToo(t *testing.T) {
	for _, failure := range []error{syscall.EPIPE, net.ErrClosed} {
		uploadCount := 0
		require.NoError(t, submitInMemory(t, nil, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
			if uploadCount++; uploadCount == 1 {
				return 0, "", &net.OpError{Op: "write", Err: failure}
			}
			return answerAsActive(request, 1)
		}))
	}
}

func TestRefusalAfterAResetIsReturned(t *testing.T) {
	uploadCount := 0
	require.ErrorContains(t, submitInMemory(t, nil, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
		if uploadCount++; uploadCount == 1 {
			return failAfter(request, 0)
		}
		return http.StatusConflict, `{"error": "taken_by_retry"}`, nil
	}), "taken_by_retry")
}
