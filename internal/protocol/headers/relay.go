package headers

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// A header is relayed once relayMissCount replies have lacked it.
	relayMissCount = 2
	// relayFanout is the number of members to which it is pushed.
	relayFanout = 6
	// Rounds more than maxRelayedAge below the newest were sealed long ago, and are only being backfilled.
	maxRelayedAge = 8
	// maxMissedRounds bounds Syncer.missCounts.
	maxMissedRounds = 256
)

// countMisses records that a member was asked for count headers from first on.
// A header that then arrives removes its entry, so only misses accumulate.
func (s *Syncer) countMisses(first round.Number, count int) {
	if len(s.missCounts)+count > maxMissedRounds {
		clear(s.missCounts)
	}
	for offset := range count {
		s.missCounts[first+round.Number(offset)]++
	}
}

// relayIfMissed pushes a header that other members lacked, such as one that the
// publisher released while it was cut off. By polling alone, the number of its
// holders would only double every few seconds.
func (s *Syncer) relayIfMissed(header *round.Header) {
	// The comparison is strict because missCounts may include the request that returned header.
	if s.missCounts[header.Number] > relayMissCount {
		s.pushHeader(header)
	}
	delete(s.missCounts, header.Number)
}

// relayIfTermEnded pushes a sealed header of an earlier term. Its custodians must store it, but
// if it is superseded, neither the trees nor a comparison of chains show it to one that missed it.
func (s *Syncer) relayIfTermEnded(sealed *round.Header) {
	newest := s.context.NewestHeader
	if newest != nil && sealed.Term.Compare(newest.Term) < 0 && sealed.Number+maxRelayedAge >= newest.Number {
		s.pushHeader(sealed)
	}
}

func (s *Syncer) pushHeader(header *round.Header) {
	for _, peer := range s.chooseMembers(relayFanout, nil) {
		s.context.Send(peer, &wire.HeaderPush{Header: header.Encode()})
	}
}
