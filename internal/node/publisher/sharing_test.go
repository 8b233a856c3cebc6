package publisher_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

func TestSmallSubmissionOvertakesAnotherCustomersFile(t *testing.T) {
	for _, coreCount := range []int{1, 8} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.config.MaxRows, h.config.Interval, h.config.CoreCount = 8, 2*time.Second, coreCount
			h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: 400 * time.Millisecond}
			h.startPublisher()
			large := h.startCustomerSubmission("archive", generateContent(1, 200*round.RowPayloadBytes))
			time.Sleep(time.Second)
			// The submissions arrive at every phase of the interval.
			var submissions []<-chan result
			const step, limit = 50 * time.Millisecond, 3500 * time.Millisecond
			for index := range 200 {
				if due := index - int(limit/step); due >= 0 {
					require.Len(t, submissions[due], 1, "submission %d on %d cores", due, coreCount)
					h.requirePublished(submissions[due], generateContent(byte(due), 1000))
				}
				submissions = append(submissions, h.startCustomerSubmission("rollup", generateContent(byte(index), 1000)))
				time.Sleep(step)
			}
			require.Empty(t, large)
		})
	}
}

func TestBackloggedCustomersShareEveryRoundEqually(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows = 6
		require.NoError(t, h.openPublisher())
		content := generateContent(1, 7*round.RowPayloadBytes)
		var submissions []<-chan result
		for _, namespace := range []string{"a", "b", "c"} {
			submissions = append(submissions, h.startCustomerSubmission(namespace, content))
		}
		h.startTerm()
		for _, submission := range submissions {
			h.requirePublished(submission, content)
		}
		for _, header := range h.network.listHeaders()[:3] {
			require.Len(t, header.Fragments, 3)
			for _, fragment := range header.Fragments {
				capacity := publishing.GetRoundCapacity(6, "a") + publishing.GetEntryBytes("a")
				require.Contains(t, []int{capacity / 3, capacity/3 + capacity%3}, fragment.Length)
			}
		}
	})
}

func TestRandomSubmissionsAreListedOnceAndInOrder(t *testing.T) {
	for seed, namespaceCount := range []int{1, 3, 10, 150} {
		runOnHost(t, func(t *testing.T, h *host) {
			random := rand.New(rand.NewPCG(1, uint64(seed)))
			h.config.MaxRows, h.config.Interval, h.config.CoreCount = 1+4*seed, 2*time.Second, 3
			h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: 300 * time.Millisecond}
			h.startPublisher()
			var submissions []<-chan result
			var contents [][]byte
			for index := range 150 {
				contents = append(contents, generateContent(byte(index), 8+random.IntN(1<<random.IntN(20))))
				submissions = append(submissions, h.startCustomerSubmission(fmt.Sprint("customer-", index%namespaceCount), contents[index]))
				time.Sleep(time.Duration(random.Int64N(int64(time.Second) / int64(namespaceCount))))
			}
			expected := make([][]round.Reference, namespaceCount)
			for index, submission := range submissions {
				expected[index%namespaceCount] = append(expected[index%namespaceCount], h.requirePublished(submission, contents[index]))
			}
			for index, references := range expected {
				require.Equal(t, references, h.network.listReferences(fmt.Sprint("customer-", index)))
			}
			for _, header := range h.network.listHeaders() {
				require.LessOrEqual(t, header.RowCount(), h.config.MaxRows)
			}
		})
	}
}

func TestFullQueueAdmitsACustomerWithinItsShare(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.MaxQueueBytes = 90_000
		require.NoError(t, h.openPublisher())
		h.SetTokens(tokens.NewTable(newToken("archive", "1"), newToken("rollup", "2"), tokens.Token{Name: "former", IsRevoked: true}))
		require.Empty(t, h.startCustomerSubmission("archive", make([]byte, 90_000)))
		require.ErrorIs(t, (<-h.startCustomerSubmission("archive", []byte{1})).err, publisher.ErrQueueFull)
		require.Empty(t, h.startCustomerSubmission("rollup", make([]byte, 30_000)))
		require.ErrorIs(t, (<-h.startCustomerSubmission("rollup", []byte{1})).err, publisher.ErrQueueFull)
	})
}

// smallVolume has a constant amount of free space.
type smallVolume struct {
	vfs.FS
	freeBytes int64
}

func (v smallVolume) GetFreeBytes(string) (int64, error) { return v.freeBytes, nil }

func TestSubmissionWhoseRoundsExceedTheFreeSpaceIsRefused(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.FS = smallVolume{h.fileSystem, 5_000_000}
		require.NoError(t, h.openPublisher())
		require.ErrorIs(t, (<-h.startSubmission(make([]byte, 3_000_000))).err, publisher.ErrQueueFull)
		require.Empty(t, h.listQueueFiles())
		require.Empty(t, h.startSubmission(make([]byte, 1_000_000)))
		require.ErrorContains(t, (<-h.startSubmission(make([]byte, 1_000_001))).err, "publisher's disk")
	})
}

func TestReturningNamespacesDoNotStarveALargerSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		large := h.startCustomerSubmission("archive", generateContent(1, 2*roundBytes))
		time.Sleep(2 * time.Second)
		for number := range byte(8) {
			for index := range 64 {
				if name := fmt.Sprint("customer-", index); h.GetUsage()[name].Queued.SubmissionCount == 0 {
					h.startCustomerSubmission(name, []byte{number})
				}
			}
			time.Sleep(interval)
		}
		require.Len(t, large, 1)
		require.NoError(t, (<-large).err)
	})
}

func TestOperatorsNamespacesHaveOneShare(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.MaxQueueBytes = 90_000
		require.NoError(t, h.openPublisher())
		require.Empty(t, h.startCustomerSubmission("first", make([]byte, 90_000)))
		require.ErrorIs(t, (<-h.startCustomerSubmission("second", []byte{1})).err, publisher.ErrQueueFull)
	})
}

func TestSubmissionIsRefusedBeforeItsFirstRoundExpires(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.RetentionRounds = 12
		h.startPublisher()
		h.SetTokens(newCustomerTable("b", "c"))
		content := generateContent(1, 5*roundBytes)
		slow := h.startSubmission(content)
		for number := byte(2); len(slow) == 0; number++ {
			h.startCustomerSubmission("b", generateContent(number, roundBytes))
			h.startCustomerSubmission("c", generateContent(number, roundBytes))
			time.Sleep(interval)
		}
		require.ErrorIs(t, (<-slow).err, publisher.ErrQueueFull)
		time.Sleep(6 * interval)
		reference := h.publishKeyed("", content...)
		require.Equal(t, []round.Reference{reference}, h.network.listReferences(round.DefaultNamespace))
	})
}
