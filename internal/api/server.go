// Package api serves a node's HTTP API, which openapi.json describes, and has
// the client that the commands use to read it.
package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/cobalt-relay/colonnade/internal/node"
)

const (
	// maxConnectionCount bounds open connections. Further ones wait in the
	// listener's backlog, before they can ask for anything.
	maxConnectionCount = 1024
	maxHeaderBytes     = 16 << 10
	// stallTimeout closes a connection that makes no progress in a read or a
	// write, or stays idle between requests.
	stallTimeout    = 30 * time.Second
	shutdownTimeout = 2 * time.Second
)

// Server is the HTTP API of one node.
type Server struct {
	node     *node.Node
	token    string
	listener net.Listener
	// eventStreams and dataReads are semaphores.
	eventStreams, dataReads chan struct{}
}

// Listen binds the node's API address and loads its token, which it creates on
// the first start. The caller must call Serve.
func Listen(served *node.Node) (*Server, error) {
	token, err := loadOrCreateToken(node.ResolvePath(served.DataDirectory, served.Config.TokenFile))
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", served.Config.APIAddress)
	if err != nil {
		return nil, fmt.Errorf("api_address: %w", err)
	}
	return &Server{
		node: served, token: token, listener: netutil.LimitListener(listener, maxConnectionCount),
		eventStreams: make(chan struct{}, maxEventStreamCount), dataReads: make(chan struct{}, maxDataReadCount),
	}, nil
}

// GetURL returns the API's base URL.
func (s *Server) GetURL() string { return "http://" + s.listener.Addr().String() }

// Serve answers requests until ctx ends, which also cancels those in progress.
func (s *Server) Serve(ctx context.Context) error {
	server := &http.Server{
		Handler:           s.newHandler(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(s.node.Logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: stallTimeout,
		IdleTimeout:       stallTimeout,
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(s.listener) }()
	select {
	case err := <-failure:
		return errors.Join(fmt.Errorf("serve HTTP API: %w", err), server.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}
