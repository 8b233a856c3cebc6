package client

import (
	"context"
	"errors"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// Entry is one submission of a namespace.
type Entry struct {
	Reference Reference
	// LastRound is the round in which the data ends, and whose index lists it.
	LastRound uint64
}

// LostRoundError names a Round that may hold acknowledged submissions, and whose header
// or index no reachable node supplied, or whose index is malformed. It wraps ErrUnavailable.
// A dead custodian cannot be told from a failed path to it, so a later list may have the round's entries.
type LostRoundError = listing.LostRoundError

// ListOptions configure List and Follow. The zero value is valid.
type ListOptions struct {
	// FromRound is the lowest Entry.LastRound. Zero means the oldest retained round.
	FromRound uint64
	// OnSkipped, if not nil, receives each round that is left out because the publisher
	// gave it up. No submission was acknowledged with it.
	OnSkipped func(round uint64)
	// OnLost, if not nil, receives each lost round, and the list continues without its
	// entries. Otherwise List fails with that error, and Follow keeps trying the round.
	OnLost func(*LostRoundError)
	// OnUnavailable, if not nil, receives each error after which Follow tries again.
	OnUnavailable func(error)
}

// List calls visit for each submission of a namespace that a committed checkpoint counts, in
// the same order for every reader. It reads only headers and indexes, and needs no publisher.
// It fails rather than leave an entry out, though nodes that are behind can end the list early.
//
// nextRound is the FromRound with which a later call continues. An error of visit
// ends the call, and the entries of that round are then listed again.
func (c *Client) List(ctx context.Context, namespace string, options ListOptions, visit func(Entry) error) (nextRound uint64, err error) {
	if err := round.CheckNamespace(namespace); err != nil {
		return options.FromRound, err
	}
	if err := c.reader.ConfirmConfiguration(ctx); err != nil {
		return options.FromRound, err
	}
	lister := c.newLister(namespace, options, visit)
	err = lister.ListRounds(ctx)
	return lister.NextRound, err
}

// Follow is List that goes on with new rounds, also through ErrUnavailable, until
// ctx ends or there is another error.
func (c *Client) Follow(ctx context.Context, namespace string, options ListOptions, visit func(Entry) error) error {
	if err := round.CheckNamespace(namespace); err != nil {
		return err
	}
	var visitError error
	lister := c.newLister(namespace, options, func(entry Entry) error {
		visitError = visit(entry)
		return visitError
	})
	for {
		var err error
		if !lister.IsPolling { // Later rounds name their configuration.
			err = c.reader.ConfirmConfiguration(ctx)
		}
		if err == nil {
			err = lister.ListRounds(ctx)
		}
		switch {
		case visitError != nil:
			return visitError
		case err == nil || ctx.Err() != nil:
			lister.IsPolling = true
		case !errors.Is(err, ErrUnavailable):
			return err
		case options.OnUnavailable != nil:
			options.OnUnavailable(err)
		}
		if !sleep.For(ctx, listing.PollPeriod) {
			return ctx.Err()
		}
	}
}

func (c *Client) newLister(namespace string, options ListOptions, visit func(Entry) error) *listing.Lister {
	if options.OnSkipped == nil {
		options.OnSkipped = func(uint64) {}
	}
	return &listing.Lister{
		Source: listing.ReaderSource{Reader: c.reader}, Namespace: namespace, NextRound: options.FromRound,
		OnSkipped: options.OnSkipped, OnLost: options.OnLost,
		OnRound: func(id round.ID, references []round.Reference) error {
			for _, reference := range references {
				if err := visit(Entry{Reference{reference}, id.Number}); err != nil {
					return err
				}
			}
			return nil
		},
	}
}
