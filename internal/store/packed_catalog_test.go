package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// PackIdleCatalogs packs the catalogs of all segments without a user.
func (d *Disk) PackIdleCatalogs() {
	d.segments.mutex.Lock()
	defer d.segments.mutex.Unlock()
	for _, idle := range d.segments.idle {
		idle.packCatalog()
	}
}

func TestUnpackedCatalogEqualsThePackedOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawColumns := func() (columns round.ColumnSet) {
		for range []int{0, 0, 1, 8, 15, 17, 1000}[random.IntN(7)] {
			columns.Add(random.IntN(round.ColumnCount))
		}
		return columns
	}
	drawTime := func() time.Time { return time.Unix(0, int64(random.Uint64())>>random.IntN(64)).UTC() }
	for range 200 {
		original, offsets, end := newCatalog(1, 8, nil), []int64{0}, int64(0)
		for range 40 {
			entry := descriptor{
				flags: []byte{0, flagTerm, flagVerdict, flagSampling, flagSeal, flagCertificate, flagTombstone}[random.IntN(7)],
				id:    round.ID{Number: 1 + random.Uint64N(7), Hash: round.Hash{31: byte(random.IntN(2))}}, offset: end, releasedAt: drawTime(),
				pinnedGroupCount: random.IntN(129), itemBytes: random.IntN(2) * random.IntN(maxItemBytes), rowBytes: 2096,
				verdict: Verdict{AcceptedAt: drawTime(), CustodyColumns: drawColumns(), SampledColumns: drawColumns()},
			}
			if entry.rowCount = int(entry.id.Number%3) * 48; entry.rowCount > 0 {
				entry.columns = drawColumns()
			}
			if entry.hasFlag(attachmentFlags) {
				entry.itemBytes++
			}
			if entry.hasFlag(flagTombstone) {
				entry.offset = offsets[random.IntN(len(offsets))]
			} else {
				offsets, end = append(offsets, end), entry.getEnd()
			}
			original.applyEntry(&entry)
		}
		unpacked := newCatalog(1, 8, nil)
		unpacked.unpack(original.pack())
		for _, variants := range original.rounds {
			for index := range variants {
				if len(variants[index].extents) == 0 {
					variants[index].extents = nil
				}
			}
		}
		require.Equal(t, original, unpacked)
	}
}
