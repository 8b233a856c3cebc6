// Package api serves a node's HTTP API, which package openapi describes, and has
// the client that the commands use to read it.
package api

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

// Server is the HTTP API of one node.
type Server struct {
	reads     *readapi.Handlers
	node      *node.Node
	tokenFile *tokenFile
	admission *submission.Admission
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
	listener, err := served.ListenTCP(served.Config.APIAddress)
	if err != nil {
		return nil, fmt.Errorf("api_address: %w", err)
	}
	var altDAListener net.Listener
	if address := served.Config.AltDAAddress; address != "" {
		altDAListener, err = served.ListenTCP(address)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("alt_da_address: %w", err), listener.Close())
		}
	}
	return &Server{
		reads: newReadHandlers(served.Reader), admission: submission.NewAdmission(served.GetMaxWaiterCount(), served.CountShares, "queue_full"),
		node: served, tokenFile: ownToken, listener: served.Transport.GetMeter().WrapListener(listener), altDAListener: altDAListener,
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
	group.Go(func() error { return s.newHTTPServer(s.listRoutes(), s.checkToken).Serve(ctx, s.listener) })
	group.Go(func() error {
		s.tokenFile.watchToken(ctx)
		return nil
	})
	if s.altDAListener != nil {
		group.Go(func() error { return s.serveAltDA(ctx) })
	}
	return group.Wait()
}

func (s *Server) newHTTPServer(routes []httpserver.Route, authorize httpserver.Handler) httpserver.Server {
	return httpserver.Server{
		Logger: s.node.Logger, Routes: routes, Authorize: authorize, ErrorMappings: errorMappings,
		AllowedHosts: s.node.Config.APIAllowedHosts, AllowedHostsSetting: "api_allowed_hosts",
		// Up to twice as many submissions can wait, and a publisher must still be able to refuse others.
		MaxConnectionCount: max(httpserver.MaxConnectionCount, 3*s.node.GetMaxWaiterCount()),
	}
}
