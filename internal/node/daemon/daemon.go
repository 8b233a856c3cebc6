// Package daemon runs a node together with its HTTP API, as one process does.
package daemon

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
)

// Daemon is a node and its HTTP API.
type Daemon struct {
	*node.Node
	API *api.Server

	isCollectionScheduled, isProcessorCountAdaptive, isTimerSlackAdaptive bool
}

// Open opens the node and binds its API. The caller must call Run.
func Open(options node.Options) (*Daemon, error) {
	opened, err := node.Open(options)
	if err != nil {
		return nil, err
	}
	server, err := api.Listen(opened)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &Daemon{Node: opened, API: server}, nil
}

// Run runs the node and its API until ctx ends or either fails, and closes both.
func (d *Daemon) Run(ctx context.Context) error {
	d.Logger.Info("HTTP API listening", "url", d.API.GetURL())
	removeRecord := d.recordAPIAddress()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.Node.Run(ctx) })
	group.Go(func() error { return d.API.Serve(ctx) })
	if d.isProcessorCountAdaptive {
		go d.adaptProcessorCount(ctx)
	}
	if d.isTimerSlackAdaptive {
		go d.adaptTimerSlack(ctx)
	}
	if d.isCollectionScheduled {
		go d.collectBetweenRounds(ctx)
	}
	err := group.Wait()
	removeRecord() // Close unlocks the data directory for the next process.
	return errors.Join(err, d.Close())
}
