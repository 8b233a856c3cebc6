package objectstest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// SetCredentials keeps the clients of a Mock from reading the user's credentials. It is for TestMain.
func SetCredentials() {
	for name, value := range (Server{}).GetEnvironment() {
		_ = os.Setenv(name, value) // The names are valid.
	}
}

// Fault answers a request in place of a Mock. serve is the handler without a fault.
type Fault func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc)

// Mock is a bucket in memory, without multipart uploads. It is safe for concurrent use.
type Mock struct {
	Server
	mutex          sync.Mutex
	objects        map[string][]byte
	fault          Fault
	overwriteCount int
}

// StartMock serves a copy of objects, which may be nil, until the test ends.
func StartMock(t testing.TB, objects map[string][]byte) *Mock {
	m := &Mock{objects: map[string][]byte{}}
	maps.Copy(m.objects, objects)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		m.mutex.Lock()
		fault := m.fault
		m.mutex.Unlock()
		if fault == nil {
			m.serveRequest(writer, request)
		} else {
			fault(writer, request, m.serveRequest)
		}
	}))
	t.Cleanup(server.Close)
	m.Address = server.Listener.Addr().String()
	return m
}

// SetFault applies fault, which may be nil, to the later requests.
func (m *Mock) SetFault(fault Fault) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// GetObjects returns the objects by key, and the count of writes that have replaced one.
func (m *Mock) GetObjects() (objects map[string][]byte, overwriteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.objects), m.overwriteCount
}

// WriteError replies with an error of S3.
func WriteError(writer http.ResponseWriter, statusCode int, code string) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(statusCode)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func (m *Mock) serveRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	key, query := strings.TrimPrefix(request.URL.Path, "/"+Bucket+"/"), request.URL.Query()
	m.mutex.Lock()
	content, exists := m.objects[key]
	keys := slices.Sorted(maps.Keys(m.objects))
	isRefused := exists && request.Header.Get("If-None-Match") == "*"
	if request.Method == http.MethodPut && !isRefused {
		if m.objects[key] = body; exists {
			m.overwriteCount++
		}
	}
	m.mutex.Unlock()
	switch writer.Header().Set("Content-Type", "application/xml"); {
	case isRefused:
		WriteError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	case request.Method == http.MethodPut:
	case query.Has("list-type"):
		fmt.Fprint(writer, "<ListBucketResult>")
		for _, key := range keys {
			if strings.HasPrefix(key, query.Get("prefix")) && key > query.Get("start-after") {
				fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", key)
			}
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	case !exists:
		WriteError(writer, http.StatusNotFound, "NoSuchKey")
	default:
		http.ServeContent(writer, request, "", time.Unix(1, 0), bytes.NewReader(content))
	}
}

// Faults are the ways in which real servers and proxies deviate from S3.
var Faults = map[string]Fault{
	"refuses": func(writer http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
		WriteError(writer, http.StatusForbidden, "AccessDenied")
	},
	"sends a page": func(writer http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
		writer.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
		fmt.Fprint(writer, "<html><body>This page is down for maintenance.</body></html>")
	},
	"drops writes": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method != http.MethodPut {
			serve(writer, request)
		}
	},
	"loses replies": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		serve(httptest.NewRecorder(), request)
		WriteError(writer, http.StatusBadRequest, "Lost")
	},
	"truncates replies": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		copyReply(writer, request, serve, func(body []byte) []byte { return body[:len(body)/2] })
	},
	"omits Content-Length": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		copyReply(writer, request, serve, func(body []byte) []byte {
			writer.Header().Del("Content-Length")
			return body
		})
	},
	"ignores Range, If-None-Match and start-after": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		query := request.URL.Query()
		query.Del("start-after")
		request.Header, request.URL.RawQuery = http.Header{}, query.Encode()
		serve(writer, request)
	},
	"refuses If-None-Match": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Header.Get("If-None-Match") != "" {
			WriteError(writer, http.StatusNotImplemented, "NotImplemented")
		} else {
			serve(writer, request)
		}
	},
	"answers AccessDenied for NoSuchKey": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		recorder := httptest.NewRecorder()
		if request.Method == http.MethodGet {
			serve(recorder, request)
		}
		if recorder.Code == http.StatusNotFound {
			WriteError(writer, http.StatusForbidden, "AccessDenied")
		} else {
			serve(writer, request)
		}
	},
	"lists late": func(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if query := request.URL.Query(); query.Has("list-type") {
			query.Set("prefix", "nothing")
			request.URL.RawQuery = query.Encode()
		}
		serve(writer, request)
	},
}

// copyReply sends the reply of serve with the body that edit returns. edit may also change the headers.
func copyReply(writer http.ResponseWriter, request *http.Request, serve http.HandlerFunc, edit func([]byte) []byte) {
	recorder := httptest.NewRecorder()
	serve(recorder, request)
	maps.Copy(writer.Header(), recorder.Header())
	body := edit(recorder.Body.Bytes())
	writer.WriteHeader(recorder.Code)
	_ = http.NewResponseController(writer).Flush() // The client sees any failure.
	_, _ = writer.Write(body)
}
