// Package generator replaces the rounds of a stopped local network by a long, backdated chain. It writes
// what the nodes would have stored: headers, columns, verdicts, seals, certificates, the proof of a
// checkpoint and the votes, all signed with the network's keys. The nodes then continue that chain.
package generator

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// batchRoundCount and batchRowCount bound the rounds in memory. A row takes about 0.5 MB.
	batchRoundCount, batchRowCount = 256, 512
)

// Options describe a chain.
type Options struct {
	// Directory holds the network file, the publisher key, and each data directory under "nodes", as
	// that of a devnet does. Its network must have committed a checkpoint.
	Directory string
	// RoundCount is the number of rounds that each node stores.
	RoundCount uint64
	// ExpiredCount is the number of rounds before those, which the checkpoint's floor has passed.
	ExpiredCount uint64
	// DataPeriod selects the rounds with rows: each one whose number it divides, and the newest.
	DataPeriod uint64
	// RowCount is the size of such a round.
	RowCount int
	// SparsePeriod selects, among the rounds with rows, those with an entry of SparseNamespace.
	SparsePeriod uint64
	// PayloadCount, if not 0, makes the payloads repeat after that many, which saves their encoding.
	PayloadCount uint64
	// OmitsIndex leaves out the namespace index, as releases up to 0.5.0 did. Its summaries give a few further rounds a row.
	OmitsIndex bool
}

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	switch {
	case o.RoundCount == 0 || o.DataPeriod == 0 || o.SparsePeriod == 0:
		return fmt.Errorf("the round count is %d, the data period %d and the sparse period %d, expected 1 or more", o.RoundCount, o.DataPeriod, o.SparsePeriod)
	case o.RowCount < 1 || o.RowCount > round.RowCountLimit:
		return fmt.Errorf("the row count is %d, expected 1 to %d", o.RowCount, round.RowCountLimit)
	}
	return nil
}

// Generate writes the chain, and its entries to ManifestFileName. After an error the network is unusable.
func Generate(ctx context.Context, options Options) (err error) {
	if err := options.Validate(); err != nil {
		return err
	}
	target, err := openNetwork(options.Directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.closeStores()) }()
	source, err := newChain(options, target, time.Now())
	if err != nil {
		return err
	}
	if err := target.deleteRounds(); err != nil {
		return err
	}
	manifestFile, err := os.Create(filepath.Join(options.Directory, ManifestFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, manifestFile.Close()) }()
	manifest := bufio.NewWriter(manifestFile)
	for source.hasNextRound() && ctx.Err() == nil {
		rounds, err := source.generateRounds()
		if err != nil {
			return err
		}
		if err := cmp.Or(writeEntries(manifest, rounds), target.storeRounds(rounds)); err != nil {
			return err
		}
	}
	if err := cmp.Or(ctx.Err(), manifest.Flush()); err != nil {
		return err
	}
	return target.commitCheckpoint(source.getCheckpoint())
}

// runParallel calls run for each index below count, and returns the first error.
func runParallel(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
