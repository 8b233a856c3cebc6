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

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/node"
)

const (
	maxHeaderBytes  = 16 << 10
	shutdownTimeout = 2 * time.Second
)

// frontend serves routes on a listener.
type frontend struct {
	logger       *slog.Logger
	allowedHosts []string
	// hasBodilessReadErrors moves the error of a GET into headers. The OP Stack's client
	// does not close the body of a failed read, and so leaks a connection for each that has one.
	hasBodilessReadErrors bool
}

// Server is the HTTP API of one node.
type Server struct {
	frontend
	node      *node.Node
	tokenFile *tokenFile
	listener  net.Listener
	// altDAListener is nil unless alt_da_address is set.
	altDAListener net.Listener
}

// Listen binds the node's API and alt-DA addresses and loads its token, which it
// creates on the first start. The caller must call Serve.
func Listen(served *node.Node) (*Server, error) {
	ownToken, err := openTokenFile(served)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", served.Config.APIAddress)
	if err != nil {
		return nil, fmt.Errorf("api_address: %w", err)
	}
	var altDAListener net.Listener
	if address := served.Config.AltDAAddress; address != "" {
		altDAListener, err = net.Listen("tcp", address)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("alt_da_address: %w", err), listener.Close())
		}
	}
	return &Server{
		frontend: frontend{logger: served.Logger, allowedHosts: served.Config.APIAllowedHosts},
		node:     served, tokenFile: ownToken, listener: listener, altDAListener: altDAListener,
	}, nil
}

// GetURL returns the API's base URL.
func (s *Server) GetURL() string { return "http://" + s.listener.Addr().String() }

// GetAltDAURL returns the alt-DA server's base URL, or "" if it is off.
func (s *Server) GetAltDAURL() string {
	if s.altDAListener == nil {
		return ""
	}
	return "http://" + s.altDAListener.Addr().String()
}

// Serve answers requests until ctx ends, which also cancels those in progress.
func (s *Server) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	handler := s.newHandler(s.listRoutes(), s.checkToken)
	group.Go(func() error { return s.serveListener(ctx, s.listener, handler) })
	group.Go(func() error {
		s.tokenFile.watchToken(ctx)
		return nil
	})
	if s.altDAListener != nil {
		group.Go(func() error {
			server := &altDAServer{frontend: s.frontend, checkPassword: s.checkPassword, publishInput: s.publishInput, writeInput: s.writeData}
			return server.serveInputs(ctx, s.altDAListener)
		})
	}
	return group.Wait()
}

func (s frontend) serveListener(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:        handler,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ErrorLog:       slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes: maxHeaderBytes,
	}
	listener = defaultConnectionLimits.applyLimits(server, listener)
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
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
