package publisher_test

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestSubmissionsKeepTheirOrderWhicheverRoundLacksACertificate(t *testing.T) {
	for uncertified := round.Number(1); uncertified <= 5; uncertified++ {
		for _, changesTerm := range []bool{false, true} {
			runOnHost(t, func(t *testing.T, h *host) {
				h.network.setCertificateDelay(func(header *round.Header) time.Duration {
					return map[round.Number]time.Duration{uncertified: never}[header.Number]
				})
				h.startPublisher()
				var contents [][]byte
				for _, byteCount := range []int{1, 2, 2 * roundBytes, 3, roundBytes, 4} {
					content := make([]byte, byteCount)
					contents = append(contents, content)
					h.startKeyedSubmission(strconv.Itoa(byteCount), content)
					time.Sleep(interval)
				}
				if changesTerm {
					h.endTerm()
					h.startTerm()
				}
				time.Sleep(2 * giveUpRoundCount * interval)
				var references []round.Reference
				for _, content := range contents {
					references = append(references, h.requirePublished(h.startKeyedSubmission(strconv.Itoa(len(content)), content), content))
				}
				require.True(t, slices.IsSortedFunc(references, func(a, b round.Reference) int {
					return cmp.Or(cmp.Compare(a.Round.Number, b.Round.Number), cmp.Compare(a.Offset, b.Offset))
				}), "uncertified %d, changesTerm %t", uncertified, changesTerm)
				require.Equal(t, references, h.network.listCounted(), "each submission counts once")
			})
		}
	}
}
