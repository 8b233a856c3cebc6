package archive

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// listUncertifiedRounds returns the retained rounds that need a certificate, and have none in any segment.
func (a *Archiver) listUncertifiedRounds() map[round.ID]*round.Header {
	uncertified := map[round.ID]*round.Header{}
	for _, stored := range a.inventory.segments {
		for _, header := range stored.listUncertified() {
			isCertified := func(other *storedSegment) bool {
				return !slices.ContainsFunc(other.listUncertified(), func(listed *round.Header) bool { return listed.ID == header.ID })
			}
			if header.Number >= a.floor && !a.inventory.hasRound(header.Number, isCertified) {
				uncertified[header.ID] = header
			}
		}
	}
	return uncertified
}

func (s *storedSegment) listUncertified() []*round.Header {
	if s.summary == nil {
		return nil
	}
	return s.summary.uncertified
}

// findMissingCertificates asks the network again, because silent holders may have returned. A round whose certificate is
// found becomes a hole. The others do not, since a certificate that is lost would keep the archiver lagging for a window.
func (a *Archiver) findMissingCertificates(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxCheckDuration)
	defer cancel()
	headers, found := slices.Collect(maps.Values(a.listUncertifiedRounds())), map[round.ID][]byte{}
	for _, index := range rand.Perm(len(headers)) {
		header := headers[index]
		if known := a.inventory.foundCertificates[header.ID]; known != nil {
			found[header.ID] = known
		} else if ctx.Err() != nil {
			continue
		} else if certified, err := a.options.Network.ReadCertificate(ctx, header); err == nil {
			found[header.ID] = certified.Encode()
		}
	}
	a.inventory.foundCertificates = found
	a.updateStored()
}

// listCertifiableRounds returns the rounds to store again with a certificate that findMissingCertificates has found.
func (a *Archiver) listCertifiableRounds() (rounds []roundRange) {
	for id := range a.listUncertifiedRounds() {
		if a.inventory.foundCertificates[id] != nil {
			rounds = append(rounds, roundRange{id.Number, id.Number})
		}
	}
	return rounds
}
