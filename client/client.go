// Package client publishes data to a Colonnade network, reads it back, and
// checks that rounds are available.
//
// Publish talks to the publisher's HTTP API and needs its token. A Client needs
// only the network file: it is not a member, and trusts no node, because it
// verifies everything against headers that the publisher signed.
package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = reader.DefaultTimeout

// Errors of this package wrap these values; test for them with errors.Is.
var (
	// ErrMalformedReference reports text or bytes that are not a reference.
	ErrMalformedReference = round.ErrMalformedReference
	// ErrUnknown reports a reference that the signed header which it names contradicts.
	ErrUnknown = reader.ErrUnknown
	// ErrExpired reports data that has left the retention window.
	ErrExpired = reader.ErrExpired
	// ErrUnavailable reports that too few nodes answered or had the data. A later
	// call may succeed.
	ErrUnavailable = reader.ErrUnavailable
	// ErrUnconfirmed accompanies a complete result if too few nodes answered to rule out that a key which it trusts was revoked.
	// List, Sample, GetCertificates, Client.VerifyCertificates and their variants return it. It wraps ErrUnavailable.
	ErrUnconfirmed = reader.ErrUnconfirmed
	// ErrDiscarded reports a position of a list in rounds that the operator has given up. Their numbers are used again.
	ErrDiscarded = listing.ErrDiscarded
	// ErrMalformedCursor reports a ListOptions.Cursor that neither ListOptions.OnCursor nor Entry.NextCursor has supplied.
	ErrMalformedCursor = listing.ErrMalformedCursor
	// ErrInvalidRange reports a range that is not within a reference's bytes.
	ErrInvalidRange = reader.ErrInvalidRange
	// ErrClosed reports a call during or after Client.Close.
	ErrClosed = reader.ErrClosed
	// ErrNotArchived accompanies ErrExpired or ErrUnavailable if Options.Archive lacks the data too.
	ErrNotArchived = archive.ErrMissing
	// ErrInvalidArchive accompanies ErrUnavailable if the copy in Options.Archive fails verification.
	ErrInvalidArchive = archive.ErrInvalid
)

// Options configure a Client. The zero value is valid.
type Options struct {
	// Timeout is how long a call continues without progress before it fails with
	// ErrUnavailable. Zero means DefaultTimeout.
	Timeout time.Duration
	// Logger receives connection details at debug level. Nil means no logging.
	Logger *slog.Logger
	// Archive, if not empty, is a directory or s3://BUCKET/PREFIX that 'colonnade archive' writes. Fetches, lists
	// and GetCertificates use it for what has expired or is unavailable. It is verified like a node.
	Archive string
}

// Client reads from one network. It is safe for concurrent use. Reuse it: the
// first call downloads the directory of members and opens connections.
type Client struct {
	reader *reader.Reader
	// source is reader with the archive.
	source *archive.Fallback
}

// Open returns a client of the network that the file at networkPath describes.
// It contacts no node yet.
func Open(networkPath string, options Options) (*Client, error) {
	if options.Timeout < 0 {
		return nil, fmt.Errorf("timeout is %s, expected 0 or more", options.Timeout)
	}
	file, err := network.Load(networkPath)
	if err != nil {
		return nil, err
	}
	opened, err := reader.Open(reader.Options{Network: file, Timeout: options.Timeout, Logger: options.Logger})
	if err != nil {
		return nil, err
	}
	source, err := archive.NewFallback(opened, options.Archive, archive.DefaultCacheBytes)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &Client{reader: opened, source: source}, nil
}

// ConfigurationCheck says how well a client knows that it has every key revocation. Unless
// IsConfirmed is set, a result may trust a key that an update after Version has revoked.
type ConfigurationCheck = reader.ConfigurationCheck

// GetConfigurationCheck describes the check that preceded the last call of List, Follow, GetCertificates
// or a method whose result has a ConfigurationCheck. One check serves all calls for a minute.
func (c *Client) GetConfigurationCheck() ConfigurationCheck { return c.reader.GetConfigurationCheck() }

// Close closes the client's connections.
func (c *Client) Close() error {
	c.source.Close()
	return c.reader.Close()
}

// Fetch streams the bytes that reference names to output, with memory that does
// not depend on their length. After an error, output has received fewer than
// reference.Length() bytes, which the caller should discard.
func (c *Client) Fetch(ctx context.Context, reference Reference, output io.Writer) error {
	return c.FetchRange(ctx, reference, 0, reference.Length(), output)
}

// FetchRange is Fetch for length bytes from offset on. The first range of an entry downloads all of it before it writes,
// because the reference's SHA-256 cannot verify a part. Further ranges of that entry download little more than their bytes.
func (c *Client) FetchRange(ctx context.Context, reference Reference, offset, length int64, output io.Writer) error {
	return c.source.FetchRange(ctx, reference.value, offset, length, output)
}

// confirmResult calls read, and returns ErrUnconfirmed if that succeeds under an unconfirmed configuration.
// It repeats read if the confirmation reveals an update.
func (c *Client) confirmResult(ctx context.Context, read func() error) error {
	for {
		if err := read(); err != nil {
			return err
		}
		version := c.GetConfigurationCheck().Version
		if err := c.reader.ConfirmWithVoters(ctx); c.GetConfigurationCheck().Version == version {
			return err
		}
	}
}

// isFailure reports whether err comes without a result.
func isFailure(err error) bool { return err != nil && !errors.Is(err, ErrUnconfirmed) }
