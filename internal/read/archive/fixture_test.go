package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// fixture is a mock network, the record of what it has published, and the directory of its archive.
type fixture struct {
	*readertest.Network
	t         *testing.T
	directory string
	// file has the updates that the nodes supply.
	file     *network.File
	contents checkpoint.Contents
	tip      *round.Header
	// expected has the counted entries of the namespace "own". data has the bytes of every entry.
	expected []round.Reference
	data     map[round.Reference]string
}

func newFixture(t *testing.T) *fixture { return newFixtureWith(t, network.Settings{Scheme: "sha256"}) }

func newFixtureWith(t *testing.T, settings network.Settings) *fixture {
	n := readertest.StartNetwork(t, settings, 128, 128, 128)
	return &fixture{
		Network: n, t: t, directory: t.TempDir(), file: n.File, data: map[round.Reference]string{},
		contents: checkpoint.Contents{Term: n.GetFirstTerm(), FirstRound: 1, FirstSealedRound: 1},
	}
}

func (f *fixture) getTipID() round.ID {
	if f.tip == nil {
		return round.ID{}
	}
	return f.tip.ID
}

func (f *fixture) release(payload []byte, entries []round.IndexEntry, fragments ...round.Fragment) {
	var index []byte
	if len(entries) > 0 {
		index = round.EncodeIndex(f.getTipID().Number+1, entries, 0)
	}
	fields := round.HeaderFields{
		Parent: f.getTipID(), Term: f.contents.Term, ReleasedAt: time.Now(), DataBytes: len(payload), IndexBytes: len(index), Fragments: fragments,
	}
	f.tip = f.ReleaseFields(fields, append(payload, index...))
	f.StoreCertificate(f.tip)
}

// addUncounted releases a round. An entry that starts with "other" is of that namespace.
func (f *fixture) addUncounted(texts ...string) (own []round.Reference) {
	var payload []byte
	var entries []round.IndexEntry
	for _, text := range texts {
		reference := round.Reference{Round: round.ID{Number: f.getTipID().Number + 1}, Offset: len(payload), Length: int64(len(text)), Digest: sha256.Sum256([]byte(text))}
		namespace := map[bool]string{true: "other", false: "own"}[strings.HasPrefix(text, "other")]
		payload, entries = append(payload, text...), append(entries, round.IndexEntry{Namespace: namespace, Reference: reference})
	}
	f.release(payload, entries)
	for index, entry := range entries {
		entry.Reference.Round = f.tip.ID
		if f.data[entry.Reference] = texts[index]; entry.Namespace == "own" {
			own = append(own, entry.Reference)
		}
	}
	return own
}

// addRound releases a round that counts.
func (f *fixture) addRound(texts ...string) []round.Reference {
	own := f.addUncounted(texts...)
	f.expected = append(f.expected, own...)
	f.commitTip()
	return own
}

// addSpanning releases two rounds with one entry. between runs after the first, and may commit it.
func (f *fixture) addSpanning(text string, between func()) round.Reference {
	half, first := len(text)/2, f.getTipID().Number+1
	f.release([]byte(text[:half]), nil, round.Fragment{FirstRound: first, Extent: round.Extent{Length: half}, RemainingBytes: int64(len(text) - half)})
	reference := round.Reference{Round: f.tip.ID, Length: int64(len(text)), Digest: sha256.Sum256([]byte(text))}
	between()
	f.release([]byte(text[half:]), []round.IndexEntry{{Namespace: "own", Reference: reference}}, round.Fragment{FirstRound: first, Extent: round.Extent{Length: len(text) - half}})
	if f.commitTip(); f.contents.CountsRound(first) {
		f.expected, f.data[reference] = append(f.expected, reference), text
	}
	return reference
}

func (f *fixture) commitTip() {
	f.contents = f.contents.AddRound(f.tip.ID)
	f.publishProof()
}

func (f *fixture) publishProof() {
	f.contents.Retention.Floor = max(1, f.Floor.Load())
	f.contents = f.contents.PruneGaps()
	proof := f.SignContents(f.contents)
	for _, node := range f.Mocks {
		node.Proof.Store(proof)
	}
}

// expireAll adds a round, and expires all earlier ones.
func (f *fixture) expireAll() {
	f.Floor.Store(f.tip.Number + 1)
	f.addRound()
}

// continueFrom signs change with a base, which gives up the rounds after base. It replaces the keys that are not nil.
func (f *fixture) continueFrom(base *round.Header, change network.Change, publisherKey, registryKey ed25519.PrivateKey) {
	f.contents = f.contents.Truncate(base.ID)
	change.HasBase, change.BaseHeader, change.BaseCheckpoint, change.NewestRound = true, base.Encode(), f.contents.EncodeContents(), base.Number
	if publisherKey != nil {
		change.PublisherKey, f.PublisherKey = publisherKey.Public().(ed25519.PublicKey), publisherKey
	}
	if registryKey != nil {
		change.RegistryKey = registryKey.Public().(ed25519.PublicKey)
	}
	var err error
	f.file, err = f.file.SignUpdate(f.RegistryKey, change)
	require.NoError(f.t, err)
	f.Updated.Store(f.file)
	f.tip, f.contents.Term.Configuration = base, f.file.GetConfigurationVersion()
	for len(f.expected) > 0 && f.expected[len(f.expected)-1].Round.Number > base.Number {
		f.expected = f.expected[:len(f.expected)-1]
	}
}

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func (f *fixture) openReader(timeout time.Duration) *reader.Reader {
	opened, err := reader.Open(reader.Options{Network: f.File, Timeout: timeout, PacketConn: readertest.OpenVirtualSocket(f.t)})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, opened.Close()) })
	return opened
}

func (f *fixture) openStore() objects.Store {
	store, err := objects.Open(f.directory)
	require.NoError(f.t, err)
	return store
}

func (f *fixture) newArchiver(options Options) *Archiver {
	if options.Network == nil {
		options.Network = f.openReader(0)
	}
	if options.Namespaces == nil {
		options.Namespaces = []string{"own"}
	}
	options.Store, options.Logger = cmp.Or(options.Store, f.openStore()), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return NewArchiver(options)
}

func (f *fixture) runArchiver(options Options) error {
	options.StopsAtEnd = true
	return f.newArchiver(options).Run(f.t.Context())
}

// flush stores the new rounds.
func (f *fixture) flush() { require.NoError(f.t, f.runArchiver(Options{})) }

// openArchive returns a reader without caches that knows the updates of file.
func (f *fixture) openArchive(file *network.File) *Archive {
	a, err := Open(f.openStore(), func() *network.File { return file }, DefaultCacheBytes)
	require.NoError(f.t, err)
	f.t.Cleanup(a.Close)
	return a
}

// listSegmentPaths returns the segments' files in the order of their last rounds.
func (f *fixture) listSegmentPaths() []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, segmentDirectory, "*", "*"))
	require.NoError(f.t, err)
	return paths
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// listArchive returns the entries of "own" from round first on, and the round at which the list has failed.
func listArchive(ctx context.Context, a *Archive, first round.Number) (references []round.Reference, next round.Number, err error) {
	next = first
	err = a.ListRounds(ctx, "own", first, round.ID{}, func(header *round.Header, own []round.Reference) error {
		references, next = append(references, own...), header.Number+1
		return nil
	})
	return references, next, err
}

func readEntry(ctx context.Context, a *Archive, reference round.Reference) (string, error) {
	entries := a.openEntryReader(ctx, false)
	defer entries.close()
	var output strings.Builder
	err := entries.readRange(reference, span{0, reference.Length}, func(data []byte) error {
		output.Write(data)
		return nil
	})
	return output.String(), err
}

// requireComplete checks that the archive alone supplies all expected entries, up to round last.
func (f *fixture) requireComplete(file *network.File, last round.Number) {
	f.t.Helper()
	a := f.openArchive(file)
	references, next, err := listArchive(f.t.Context(), a, 1)
	require.ErrorIs(f.t, err, ErrMissing)
	require.Equal(f.t, f.expected, references)
	require.Equal(f.t, last+1, next)
	for _, reference := range references {
		text, err := readEntry(f.t.Context(), a, reference)
		require.NoError(f.t, err)
		require.True(f.t, f.data[reference] == text)
	}
}

// rewriteSegment replaces the segment at path by one with the metadata that edit leaves, and the parts that its spans name.
func (f *fixture) rewriteSegment(path string, edit func(*segment)) {
	content := readFile(f.t, path)
	name, _ := parseSegmentName(filepath.ToSlash(strings.TrimPrefix(path, f.directory+string(filepath.Separator))))
	length, err := decodePrefix(content)
	require.NoError(f.t, err)
	s, err := decodeSegment(name, content[prefixBytes:][:length])
	require.NoError(f.t, err)
	edit(s)
	rewritten := s.encodeMetadata()
	for part := range 3 {
		for _, stored := range s.rounds {
			next := []span{stored.index, stored.certificate, stored.data}[part]
			rewritten = append(rewritten, content[next.offset:next.getEnd()]...)
		}
	}
	require.NoError(f.t, os.Remove(path))
	writeFile(f.t, filepath.Join(f.directory, s.String()), rewritten)
}

func (f *fixture) openFallback(timeout time.Duration) *Fallback {
	fallback, err := NewFallback(f.openReader(timeout), f.directory, DefaultCacheBytes)
	require.NoError(f.t, err)
	f.t.Cleanup(fallback.Close)
	return fallback
}

func newLister(fallback *Fallback, references *[]round.Reference) *Lister {
	return &Lister{Fallback: fallback, Lister: listing.Lister{
		Source: listing.ReaderSource{Reader: fallback.network}, Namespace: "own", NextRound: 1, OnSkipped: func(round.Number) {},
		OnRound: func(_ *round.Header, own []round.Reference) error {
			*references = append(*references, own...)
			return nil
		},
	}}
}

// faultyStore fails like a killed process: after remainingBytes, or just after the Put that uses them up.
type faultyStore struct {
	objects.Store
	remainingBytes int64
	putCount       int
}

func newCountingStore(store objects.Store) *faultyStore {
	return &faultyStore{Store: store, remainingBytes: math.MaxInt64}
}

func (s *faultyStore) Put(ctx context.Context, key string, byteCount int64, content io.Reader) error {
	err := s.Store.Put(ctx, key, byteCount, io.LimitReader(content, s.remainingBytes))
	if s.remainingBytes, s.putCount = max(0, s.remainingBytes-byteCount), s.putCount+1; s.remainingBytes == 0 {
		return cmp.Or(err, io.ErrClosedPipe)
	}
	return err
}
