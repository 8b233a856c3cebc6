package archive

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint/checkpointtest"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

func makeText(byteCount int) string {
	data := make([]byte, byteCount)
	rand.Read(data)
	return string(data)
}

// addThreeSegments stores rounds 1-3, 4-6 and 7-9. Rounds 5 and 7 do not count.
func (f *fixture) addThreeSegments() {
	f.addRound("a", "other 1", "b")
	f.addRound()
	f.addSpanning("spans two segments", func() {
		f.commitTip()
		f.flush()
	})
	f.addUncounted("aborted")
	f.addRound("c")
	f.flush()
	f.addSpanning("starts in an aborted round", func() {})
	f.addRound("d", "e")
	f.flush()
}

func TestArchiveSuppliesListsDataAndCertificatesAfterExpiry(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"sha256", "kzg"} {
		f := newFixtureWith(t, network.Settings{Scheme: scheme})
		f.addThreeSegments()
		large := f.addRound(makeText(3*chunkBytes + 5))[0]
		f.flush()
		last := f.tip.Number
		f.expireAll()
		f.requireComplete(f.file, last)

		fallback := f.openFallback(0)
		for _, requested := range []span{{0, 0}, {1, 2}, {chunkBytes - 1, chunkBytes + 2}, {3 * chunkBytes, 5}, {0, large.Length}} {
			var output strings.Builder
			require.NoError(t, fallback.FetchRange(t.Context(), large, requested.offset, requested.length, &output))
			require.True(t, f.data[large][requested.offset:requested.getEnd()] == output.String())
		}
		for _, reference := range f.expected {
			bundle, err := fallback.ReadCheckedBundle(t.Context(), reference)
			require.NoError(t, err)
			document, err := json.Marshal(bundle)
			require.NoError(t, err)
			verified, err := certificate.VerifyBundle(f.File, document)
			require.NoError(t, err)
			require.Equal(t, reference, verified.Reference)
		}
		for reference := range f.data {
			if !slices.Contains(f.expected, reference) {
				_, err := readEntry(t.Context(), f.openArchive(f.file), reference)
				require.ErrorIs(t, err, ErrMissing, "the entry is aborted or of another namespace")
			}
		}
	}
}

// requireNoWrongAnswer checks that the list is a prefix of the expected one, and that all bytes are right.
// It reports whether anything up to round last has failed. isOnlyDamaged is set if no segment was removed or rewritten.
func (f *fixture) requireNoWrongAnswer(last round.Number, isOnlyDamaged bool) (hasFailed bool) {
	a := f.openArchive(f.file)
	references, next, _ := listArchive(f.t.Context(), a, 1)
	require.Equal(f.t, f.expected[:len(references)], append([]round.Reference{}, references...))
	if len(references) < len(f.expected) {
		rounds, err := f.openArchive(f.file).walkReference(f.t.Context(), f.expected[len(references)])
		require.True(f.t, next <= last && (err != nil || next <= rounds[len(rounds)-1].header.Number), "the list has passed an entry")
	}
	for _, reference := range f.expected {
		text, err := readEntry(f.t.Context(), a, reference)
		require.True(f.t, err == nil && text == f.data[reference] || err != nil && text == "", "a failed read has written bytes")
		hasFailed = hasFailed || err != nil
		if isOnlyDamaged {
			require.NotErrorIs(f.t, err, ErrMissing, "callers take that as a final expiry")
		}
	}
	return hasFailed || next <= last
}

func TestAlteredOrTruncatedSegmentsGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addThreeSegments()
	path := f.listSegmentPaths()[1]
	intact := readFile(t, path)
	s, err := f.openArchive(f.file).readSegment(t.Context(), segmentName{first: 4, last: 6})
	require.NoError(t, err)
	for offset := 0; offset < len(intact); offset++ {
		isData := int64(offset) >= s.rounds[0].data.offset
		isBitmap := slices.ContainsFunc(s.rounds, func(stored storedRound) bool { return int64(offset) == stored.index.getEnd()-1 })
		if !isData && !isBitmap && offset > 64 && offset%23 != 0 {
			continue
		}
		altered := slices.Clone(intact)
		if altered[offset] ^= 1 << (offset % 8); isBitmap {
			altered[offset] = 0
		}
		writeFile(t, path, altered)
		// Some bytes, such as those of a certificate, are not needed for a list or for data.
		require.True(t, f.requireNoWrongAnswer(f.tip.Number, true) || !isData, "offset %d", offset)
		writeFile(t, path, intact[:offset])
		require.True(t, f.requireNoWrongAnswer(f.tip.Number, true), "length %d", offset)
	}
}

func TestAlteredChunkOfALargeEntryIsNeverWritten(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addRound(makeText(4 * chunkBytes))[0]
	f.flush()
	path, a := f.listSegmentPaths()[0], f.openArchive(f.file)
	require.NoError(t, a.checkEntry(t.Context(), reference))
	content := readFile(t, path)
	content[len(content)-1] ^= 1
	writeFile(t, path, content)
	text, err := readEntry(t.Context(), f.openArchive(f.file), reference)
	require.ErrorIs(t, err, ErrInvalid)
	require.Empty(t, text)

	// The store changes its answer between the two passes.
	a.blocks.blocks.Remove(blockKey{segmentName{first: 1, last: 1}, 1})
	text, err = readEntry(t.Context(), a, reference)
	require.ErrorIs(t, err, ErrInvalid)
	require.True(t, f.data[reference][:3*chunkBytes] == text)
}

func TestMissingOrReorderedPartsEndAListWithAnError(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addThreeSegments()
	f.expireAll()
	paths, intact := f.listSegmentPaths(), filepath.Join(t.TempDir(), "intact")
	require.NoError(t, os.CopyFS(intact, os.DirFS(f.directory)))
	var firstProof []byte
	f.rewriteSegment(paths[0], func(s *segment) { firstProof = s.proof })
	rewrite := func(index int, edit func(*segment)) func() { return func() { f.rewriteSegment(paths[index], edit) } }
	remove := func(index int) func() { return func() { require.NoError(t, os.Remove(paths[index])) } }
	for name, fault := range map[string]struct {
		apply       func()
		listedCount int
		cause       error
	}{
		"no first segment":      {remove(0), 0, ErrMissing},
		"no middle segment":     {remove(1), 2, ErrMissing},
		"no last segment":       {remove(2), 4, ErrMissing},
		"another segment":       {func() { writeFile(t, paths[1], readFile(t, paths[2])) }, 2, ErrInvalid},
		"no first round":        {rewrite(1, func(s *segment) { s.rounds = s.rounds[1:] }), 2, ErrInvalid},
		"no middle round":       {rewrite(0, func(s *segment) { s.rounds = slices.Delete(s.rounds, 1, 2) }), 0, ErrInvalid},
		"no last round":         {rewrite(2, func(s *segment) { s.rounds = s.rounds[:1] }), 4, ErrInvalid},
		"swapped rounds":        {rewrite(0, func(s *segment) { s.rounds[0], s.rounds[1] = s.rounds[1], s.rounds[0] }), 0, ErrInvalid},
		"swapped indexes":       {rewrite(1, func(s *segment) { s.rounds[0].index, s.rounds[1].index = s.rounds[1].index, s.rounds[0].index }), 2, ErrInvalid},
		"no index":              {rewrite(1, func(s *segment) { s.rounds[1].index.length = 0 }), 3, ErrInvalid},
		"an earlier checkpoint": {rewrite(1, func(s *segment) { s.proof = firstProof }), 2, ErrInvalid},
		"a name that claims the rounds of a removed segment": {func() {
			remove(1)()
			rewrite(2, func(s *segment) { s.first = 4 })()
		}, 2, ErrInvalid},
	} {
		require.NoError(t, os.RemoveAll(f.directory))
		require.NoError(t, os.CopyFS(f.directory, os.DirFS(intact)))
		fault.apply()
		references := []round.Reference{}
		require.ErrorIs(t, newLister(f.openFallback(0), &references).ListRounds(t.Context()), fault.cause, name)
		require.Equal(t, f.expected[:fault.listedCount], references, name)
	}
}

// The publisher can sign a second header for a number, but the voters certify only one.
func TestUncertifiedVariantOfARoundIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	variant, err := round.HeaderFields{NetworkID: f.File.NetworkID, Parent: f.tip.ID, Term: f.contents.Term}.Sign(f.PublisherKey)
	require.NoError(t, err)
	f.addRound("hidden")
	f.flush()
	f.addRound()
	laterProof := f.Mocks[0].Proof.Load().Encode()
	f.rewriteSegment(f.listSegmentPaths()[0], func(s *segment) { s.proof = laterProof })
	f.requireComplete(f.file, 2) // The certificate proves the last header.
	f.flush()
	path := f.listSegmentPaths()[0]
	intact := readFile(t, path)
	f.rewriteSegment(path, func(s *segment) { s.rounds[1].certificate.length = 0 })
	f.requireComplete(f.file, 3) // The next segment does.
	writeFile(t, path, intact)
	f.rewriteSegment(path, func(s *segment) { s.rounds[1].header = variant })
	references, _, err := listArchive(t.Context(), f.openArchive(f.file), 1)
	require.ErrorIs(t, err, ErrInvalid)
	require.Empty(t, references)
}

func TestRoundsThatABaseDiscardsAreReadButNotListed(t *testing.T) {
	t.Parallel()
	checkDiscardedRounds(t, nil)
	checkDiscardedRounds(t, newKey(1))
}

func checkDiscardedRounds(t *testing.T, publisherKey ed25519.PrivateKey) {
	f := newFixture(t)
	f.addRound("a")
	base := f.tip
	discarded := f.addRound("discarded")[0]
	discardedCursor := listing.GetCursorAfter(f.tip.ID, f.tip.Term)
	f.addRound("also discarded")
	f.flush()
	f.continueFrom(base, network.Change{}, publisherKey, nil)
	f.addRound("b")
	f.flush()
	f.addRound("c")
	f.addRound("d")
	f.flush()
	f.requireComplete(f.file, 4)
	a := f.openArchive(f.file)
	text, err := readEntry(t.Context(), a, discarded)
	require.NoError(t, err)
	require.Equal(t, "discarded", text)
	_, err = a.readPage(t.Context(), listing.Query{Namespace: "own", After: discardedCursor, Limit: 10})
	require.ErrorIs(t, err, listing.ErrDiscarded)

	// A reader with only the original network file takes the updates from the archive.
	references, _, err := listArchive(t.Context(), f.openArchive(f.File), 2)
	require.ErrorIs(t, err, ErrMissing)
	require.Equal(t, f.expected[1:], references)

	// The old round 2 is certified, and the new checkpoint counts a round 2.
	paths := f.listSegmentPaths()
	require.NoError(t, os.Remove(paths[0]))
	f.rewriteSegment(paths[1], func(s *segment) {
		s.rounds, s.last, s.version, s.proof = s.rounds[:2], 2, 1, f.Mocks[0].Proof.Load().Encode()
	})
	references, _, err = listArchive(t.Context(), f.openArchive(f.file), 1)
	require.ErrorIs(t, err, ErrInvalid)
	require.Empty(t, references)
}

func TestListsSurviveTheRotationOfBothKeysAndRefuseTheirThief(t *testing.T) {
	t.Parallel()
	for _, firstListedRound := range []round.Number{1, 8, 12} {
		f := newFixture(t)
		f.addThreeSegments()
		stolenKey, committee := f.PublisherKey, f.contents.Term.Committee
		// The rotation lists the committee only from firstListedRound on, so earlier segments depend on later ones, or on the base.
		ranges := round.CommitteeRanges{{Committee: committee, First: firstListedRound, Last: 12}}
		f.continueFrom(f.tip, network.Change{CommitteeRanges: ranges.Encode(), VerifiedCommittees: []round.Hash{committee}}, newKey(1), newKey(2))
		f.requireComplete(f.file, 9)

		// The thief seats its own voter, which commits that round 4 did not count.
		voter := f.Nodes[0]
		registry, err := membership.SignRegistry(f.RegistryKey, f.File.NetworkID, 99, []membership.Member{{NodeID: voter.NodeID}})
		require.NoError(t, err)
		f.rewriteSegment(f.listSegmentPaths()[1], func(s *segment) {
			forged := checkpoint.Contents{Term: round.Term{Counter: 9, Committee: registry.GetCommittee().Hash}, FirstRound: 1, FirstSealedRound: 1, Round: s.rounds[0].header.GetParentID()}
			signed := forged.AddRound(s.rounds[1].header.ID).Sign(stolenKey, f.File.NetworkID)
			s.rounds, s.proof = s.rounds[1:], checkpointtest.SignProof(f.File.NetworkID, signed, certificate.Electorate{Committee: registry.GetCommittee()}, voter.PrivateKey).Encode()
		})
		references, _, _ := listArchive(t.Context(), f.openArchive(f.File), 4)
		require.Equal(t, f.expected[3:], references, "the forgery deceives a reader that lacks the rotation")
		references, _, err = listArchive(t.Context(), f.openArchive(f.file), 4)
		require.ErrorIs(t, err, round.ErrRevokedKey)
		require.Empty(t, references)
	}
}

// The network serves no entry that is in no signed round, or only in an uncertified one of a revoked key.
func TestFetchRefusesAnEntryThatOnlyAnUnauthorizedKeyHasSigned(t *testing.T) {
	t.Parallel()
	for _, isStolen := range []bool{false, true} {
		f, key := newFixture(t), newKey(9)
		reference := f.addRound("a")[0]
		f.flush()
		if f.addRound(); isStolen {
			key = f.PublisherKey
			f.continueFrom(f.tip, network.Change{}, newKey(1), nil)
		}
		require.NoError(t, f.openArchive(f.file).checkEntry(t.Context(), reference))
		f.rewriteSegment(f.listSegmentPaths()[0], func(s *segment) {
			genuine := s.rounds[0].header
			fields := round.HeaderFields{NetworkID: genuine.NetworkID, Term: genuine.Term, DataBytes: genuine.DataBytes, IndexBytes: genuine.IndexBytes, Commitments: genuine.Commitments}
			forged, err := fields.Sign(key)
			require.NoError(t, err)
			s.rounds[0].header, s.proof, reference.Round = forged, f.Mocks[0].Proof.Load().Encode(), forged.ID
		})
		require.ErrorIs(t, f.openArchive(f.file).checkEntry(t.Context(), reference), ErrInvalid)
	}
}

// A certificate does not show that its round counts, and a checkpoint says nothing about a gap that it has pruned.
func TestCheckpointMustDecideEveryRoundOfItsSegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("a")
	committed := f.contents
	f.addRound("counts only in this test's first chain")
	f.flush()
	f.contents = committed
	f.addRound()
	for _, floor := range []round.Number{1, 3} {
		f.Floor.Store(floor)
		f.publishProof()
		f.rewriteSegment(f.listSegmentPaths()[0], func(s *segment) { s.proof = f.Mocks[0].Proof.Load().Encode() })
		references, _, err := listArchive(t.Context(), f.openArchive(f.file), 1)
		require.ErrorIs(t, err, ErrInvalid)
		require.Empty(t, references)
	}
}

func TestThiefOfBothKeysCannotCertifyAnotherHeader(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRound("hidden")
	f.flush()
	f.addRound()
	proof, stolenKey, committee := f.Mocks[0].Proof.Load().Encode(), f.PublisherKey, f.contents.Term.Committee
	ranges := round.CommitteeRanges{{Committee: committee, First: 1, Last: 2}}
	f.continueFrom(f.tip, network.Change{CommitteeRanges: ranges.Encode(), VerifiedCommittees: []round.Hash{committee}}, newKey(1), newKey(2))
	voter := f.Nodes[0]
	registry, err := membership.SignRegistry(f.RegistryKey, f.File.NetworkID, 99, []membership.Member{{NodeID: voter.NodeID}})
	require.NoError(t, err)
	header, err := round.HeaderFields{NetworkID: f.File.NetworkID, Term: round.Term{Counter: 1, Committee: registry.GetCommittee().Hash}}.Sign(stolenKey)
	require.NoError(t, err)
	receipts := []certificate.Receipt{certificate.SignReceipt(voter.PrivateKey, header, round.AllColumns())}
	forged := (&certificate.Certificate{Header: header, Committee: registry.GetCommittee(), Receipts: receipts}).Encode()
	s := &segment{segmentName: segmentName{first: 1, last: 1}, proof: proof, rounds: []storedRound{{header: header, certificate: span{length: int64(len(forged))}}}}
	writeFile(t, f.listSegmentPaths()[0], append(s.encodeMetadata(), forged...))
	_, next, _ := listArchive(t.Context(), f.openArchive(f.File), 1)
	require.EqualValues(t, 2, next, "the forgery deceives a reader that lacks the rotation")
	_, next, err = listArchive(t.Context(), f.openArchive(f.file), 1)
	require.ErrorIs(t, err, ErrInvalid)
	require.EqualValues(t, 1, next)
}

func TestEntryFromBeforeCheckpointsNeedsOnlyTheRoundsOfItsBytes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.contents.FirstSealedRound = 10
	f.addSpanning("around an aborted round", func() {
		f.commitTip()
		f.addUncounted()
	})
	f.flush()
	require.Len(t, f.expected, 1)
	f.requireComplete(f.file, 3)
}

func FuzzDecodeSegment(f *testing.F) {
	header, err := round.HeaderFields{}.Sign(newKey(1))
	require.NoError(f, err)
	f.Add((&segment{namespaces: []string{"own"}, proof: []byte{1}, rounds: []storedRound{{header: header}}}).encodeMetadata()[prefixBytes:])
	f.Fuzz(func(t *testing.T, metadata []byte) {
		if s, err := decodeSegment(segmentName{first: 1, last: 1}, metadata); err == nil {
			require.GreaterOrEqual(t, s.countBytes(), int64(len(metadata)))
		}
	})
}
