package publisher_test

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

func hashKey(key string) round.Hash { return sha256.Sum256([]byte(key)) }

// addLegacyRound appends a round of an earlier release with one submission of one byte. If metadata is
// nil, the round is from before checkpoints.
func (n *network) addLegacyRound(content byte, metadata *wire.RoundMetadata, isCounted bool) round.Reference {
	number := round.Number(len(n.headers) + 1)
	reference := round.Reference{Round: round.ID{Number: number}, Length: 1, Digest: sha256.Sum256([]byte{content})}
	data, index := []byte{content}, round.IndexEntry{Namespace: round.DefaultNamespace, Reference: reference}.AppendEncoding(nil)
	if metadata == nil {
		n.committed.FirstSealedRound = number + 1
	} else {
		encoded, err := proto.Marshal(metadata)
		require.NoError(n.t, err)
		data, index = append(data, encoded...), round.IndexEntry{Namespace: round.ReservedNamespace, Reference: round.Reference{
			Round: reference.Round, Offset: 1, Length: int64(len(encoded)), Digest: sha256.Sum256(encoded),
		}}.AppendEncoding(index)
	}
	n.term.Counter = max(n.term.Counter, 1)
	fields := round.HeaderFields{Term: n.term, ReleasedAt: time.Now(), DataBytes: len(data), IndexBytes: len(index), Commitments: [][]byte{{1}}}
	if number > 1 {
		fields.Parent = n.headers[number-2].ID
	}
	header, err := fields.Sign(testKey)
	require.NoError(n.t, err)
	n.headers, n.payloads, n.releaseTimes = append(n.headers, header), append(n.payloads, slices.Concat(data, index)), append(n.releaseTimes, time.Now())
	if reference.Round = header.ID; isCounted {
		n.committed = n.committed.AddRound(header.ID)
	}
	return reference
}

func newMetadata(key string) *wire.RoundMetadata {
	hash := hashKey(key)
	return &wire.RoundMetadata{Keys: []*wire.RetryKey{{Hash: hash[:]}}}
}

func (h *host) writeLegacyFile(name string, content ...byte) {
	require.NoError(h.network.t, os.MkdirAll(h.options.Directory, 0o700))
	file, err := os.OpenFile(filepath.Join(h.options.Directory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(h.network.t, err)
	defer file.Close()
	_, err = file.Write(content)
	require.NoError(h.network.t, err)
}

// appendLegacyLine appends a line to the ledger of an earlier release. fields are further JSON members.
func (h *host) appendLegacyLine(sequence int, key round.Hash, reference round.Reference, fields string) {
	body := fmt.Appendf(nil, `{"written_at":"%s","totals":{"earlier":{"submission_count":2,"bytes":3}},"records":[{"sequence":%d,"namespace":"default",`+
		`"length":1,"digest":"%s","key":"%s","reference":"%s",%s}]}`, time.Now().Format(time.RFC3339), sequence, reference.Digest, key, reference, fields)
	h.writeLegacyFile("acknowledged-0000000001.jsonl", fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(body), body)...)
}

// queueWithoutKey restarts h with a queue file of format version 1, and returns after its round's release.
func (h *host) queueWithoutKey(content byte) {
	h.stop()
	h.writeLegacyFile(fmt.Sprintf("%020d-%#x", 1000+int(content), sha256.Sum256([]byte{content})), content)
	h.startPublisher()
	time.Sleep(interval + time.Second)
}

func TestStoredFileWithoutAKeyIsPublishedOnce(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		published := h.network.addLegacyRound(2, nil, true)
		h.queueWithoutKey(2)
		expected := []round.Reference{published, h.publishKeyed("other", 1)}
		h.queueWithoutKey(1)
		expected = append(expected, h.network.listCounted()[2])
		h.network.requireFetchable(expected[2], []byte{1})
		h.stop()
		restored := h.newSuccessor()
		restored.queueWithoutKey(1)
		expected = append(expected, restored.publishKeyed("", 1))
		require.Equal(t, expected, h.network.listCounted())
	})
}

// writeFormatVersion2 gives h a queue and records of that format, for a chain whose rounds have no keys. Submission
// 1 is answered, 2 is certified, 3 is in a round without a certificate, and 4 only queued. Each has its number as key and content.
func (h *host) writeFormatVersion2() (answered, certified round.Reference) {
	answered, certified = h.network.addLegacyRound(1, nil, true), h.network.addLegacyRound(2, nil, true)
	for index, reference := range []round.Reference{answered, certified, h.network.addLegacyRound(3, nil, false), {}} {
		content, key, state := byte(1+index), hashKey(fmt.Sprint(1+index)), `"is_delivered":true`
		if index > 0 {
			state = fmt.Sprintf(`"pending_rounds":[{"Number":%d,"Hash":"%s"}]`, reference.Round.Number, reference.Round.Hash)
			h.writeLegacyFile(fmt.Sprintf("%020d-%s-%s-default", index, round.Hash(sha256.Sum256([]byte{content})), key), content)
		}
		if reference.Length > 0 {
			h.appendLegacyLine(index, key, reference, state)
		}
	}
	h.network.setCertificateDelay(func(*round.Header) time.Duration { return 0 })
	return answered, certified
}

func (h *host) requireKeysOfFormatVersion2(answered, certified round.Reference) {
	counted := h.network.listCounted()
	require.Len(h.network.t, counted, 4)
	require.Equal(h.network.t, []round.Reference{answered, certified}, counted[:2])
	for index, reference := range counted {
		require.Equal(h.network.t, reference, h.publishKeyed(fmt.Sprint(1+index), byte(1+index)))
	}
}

func TestQueueAndRetryRecordsOfFormatVersion2(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		answered, certified := h.writeFormatVersion2()
		standby := h.copyQueue()
		h.startPublisher()
		time.Sleep(2 * interval)
		h.requireKeysOfFormatVersion2(answered, certified)

		// A standby had the records without the bytes.
		h.stop()
		for _, path := range standby.listQueueFiles() {
			require.NoError(t, os.Remove(path))
		}
		standby.startPublisher()
		standby.requireKeysOfFormatVersion2(answered, certified)

		// The first leader has written the keys into a round.
		wiped := standby.failOver()
		wiped.requireKeysOfFormatVersion2(answered, certified)
		require.NotEqual(t, answered, wiped.publishKeyed("new key", 1))
	})
}

func TestMigrationSurvivesAPowerLossAtEveryOperation(t *testing.T) {
	forEachPowerLoss(t, 15, func(t *testing.T, h *host, runUntilPowerLoss func(func())) {
		answered, certified := h.writeFormatVersion2()
		runUntilPowerLoss(func() {
			if h.openPublisher() == nil {
				h.startTerm()
				time.Sleep(interval / 2)
			}
		})
		h.startPublisher()
		time.Sleep(2 * interval)
		h.requireKeysOfFormatVersion2(answered, certified)
		require.Empty(t, h.listQueueFiles())
		require.Equal(t, publisher.Volume{SubmissionCount: 2, Bytes: 3}, h.GetUsage()["earlier"].Acknowledged)
	})
}

func TestExpiredLedgerOfAnEarlierReleaseIsDeletedWithoutItsTotals(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.writeFormatVersion2()
		h.startPublisher()
		time.Sleep(2 * interval)
		h.stop()
		time.Sleep(2 * publishing.RetryWindow)
		for range 2 {
			require.NoError(t, h.openPublisher())
			require.NoFileExists(t, filepath.Join(h.options.Directory, "acknowledged-0000000001.jsonl"))
			require.Equal(t, publisher.Volume{SubmissionCount: 2, Bytes: 3}, h.GetUsage()["earlier"].Acknowledged)
		}
	})
}

// Release 0.3.0 kept the keys only on the publishers' disks. They fill several rounds here, of which the first is given up.
func TestKeysOfRelease030ReachEveryPublisherOnAnIdleNetwork(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		const keyCount = 1000
		keyed, keyless := h.network.addLegacyRound(1, nil, true), h.network.addLegacyRound(2, nil, true)
		for index := range keyCount {
			h.appendLegacyLine(index, hashKey(fmt.Sprint(index)), keyed, `"is_delivered":true`)
		}
		h.appendLegacyLine(keyCount, round.Hash{}, keyless, `"is_delivered":true`)
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			return map[round.Number]time.Duration{3: never}[header.Number]
		})
		h.startPublisher()
		time.Sleep(giveUpDelay + 10*interval)
		h.startPublisher()
		time.Sleep(3 * interval)
		require.Less(t, len(slices.DeleteFunc(h.network.listRowCounts(), func(count int) bool { return count == 0 })), 10, "the keys are written once")

		wiped := h.failOver()
		for _, index := range append(rand.New(rand.NewPCG(1, 1)).Perm(keyCount)[:20], 0, keyCount-1) {
			require.Equal(t, keyed, wiped.publishKeyed(fmt.Sprint(index), 1))
		}
		expected := []round.Reference{keyed, keyless, wiped.publishKeyed("new", 1), wiped.publishKeyed("other", 2)}
		require.Equal(t, expected, h.network.listCounted())
	})
}

func TestRetryIsNotPublishedAgainByAPublisherThatLacksItsKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Minute
		reference := h.network.addLegacyRound(1, nil, true)
		h.startPublisher()
		require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotReady)
		h.publishKeyed("other bytes", 2)
		time.Sleep(2 * publishing.RetryWindow)
		require.NotEqual(t, reference, h.publishKeyed("new", 1))
	})
}

// A checkpoint of format 1 says nothing about durability.
func TestRetryOfARoundFromBeforeTheUpgradeHidesNoWarning(t *testing.T) {
	for _, isReduced := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, h *host) {
			reference := h.network.addLegacyRound(1, newMetadata("key"), true)
			require.Equal(t, checkpoint.Durability{}, h.network.committed.Durability)
			h.appendLegacyLine(0, round.Hash{}, reference, fmt.Sprintf(`"is_durability_reduced":%t`, isReduced))
			h.startPublisher()
			retry := <-h.startKeyedSubmission("key", []byte{1})
			require.Equal(t, reference, retry.Reference)
			require.Equal(t, isReduced, retry.IsDurabilityReduced)
			require.True(t, (<-h.failOver().startKeyedSubmission("key", []byte{1})).IsDurabilityReduced)
		})
	}
}

// Earlier releases have bound further keys to a submission, in the ledger and in later rounds.
func TestFurtherKeysOfEarlierReleasesStayValid(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		first, metadata, inherited := h.network.addLegacyRound(1, newMetadata("first"), true), newMetadata("second"), hashKey("in a round")
		metadata.InheritedKeys = []*wire.InheritedKey{{Round: first.Round.Number, Hash: inherited[:]}}
		metadata.Tokens = slices.Repeat([]*wire.TokenEntry{{Name: strings.Repeat("n", 64), Hash: inherited[:]}}, 10)
		second := h.network.addLegacyRound(2, metadata, true)
		h.appendLegacyLine(0, hashKey("in the ledger"), first, `"is_retry":true`)
		h.startPublisher()
		time.Sleep(2 * interval)
		for range 2 {
			for _, key := range []string{"first", "in the ledger", "in a round"} {
				require.Equal(t, first, h.publishKeyed(key, 1), key)
			}
			require.Equal(t, second, h.publishKeyed("second", 2))
			h = h.failOver()
		}
	})
}

func TestLostRoundOfAnEarlierReleaseDoesNotDelayAPublisherWithItsDisk(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		reference := h.network.addLegacyRound(1, newMetadata("key"), true)
		h.appendLegacyLine(0, hashKey("key"), reference, `"is_delivered":true`)
		h.network.unreadable.Store(reference.Round.Number, true)
		h.startPublisher()
		require.Equal(t, reference.Round.Number+1, h.publishKeyed("", 2).Round.Number)
		require.Equal(t, reference, h.publishKeyed("key", 1))
	})
}
