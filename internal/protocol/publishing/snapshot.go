package publishing

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/signature"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const snapshotDomain = "colonnade/snapshot/v1"

func getSnapshotMessage(networkID round.Hash, body []byte) []byte {
	return slices.Concat([]byte(snapshotDomain), networkID[:], body)
}

// SignSnapshots implements certification.SnapshotSource. A voter stores the result with its vote,
// so it is as durable as the commit itself, whereas a round may be on the full-custody nodes alone.
func (p *Publisher) SignSnapshots(proposed checkpoint.Contents) (full, short []byte) {
	if !p.isReady() && !p.awaitsCommit() {
		return nil, nil
	}
	config := p.context.Config
	snapshot := &wire.PublisherSnapshot{Round: proposed.Round.Number, HeaderHash: proposed.Round.Hash[:]}
	signSnapshot := func(fallback []byte) []byte {
		body, _ := proto.Marshal(snapshot) // Only a name that is not UTF-8 could fail.
		if len(snapshot.Tokens) == 0 || len(body)+ed25519.SignatureSize > wire.MaxSnapshotBytes {
			return fallback
		}
		return append(body, ed25519.Sign(config.PublisherPrivateKey, getSnapshotMessage(config.NetworkID, body))...)
	}
	short = signSnapshot(nil)
	snapshot.Tokens = p.tokens.GetProposedTable(proposed.CountsRound).EncodeEntries()
	return signSnapshot(short), short
}

// reportedSnapshots holds each voter's unverified snapshot, from an election until the chain is read.
type reportedSnapshots map[identity.NodeID][]byte

// findSnapshot returns the longest snapshot of one of rounds that key has signed, or nil.
func (r reportedSnapshots) findSnapshot(networkID round.Hash, key ed25519.PublicKey, rounds []round.ID) *wire.PublisherSnapshot {
	sorted := slices.SortedFunc(maps.Values(r), func(a, b []byte) int { return cmp.Or(len(b)-len(a), bytes.Compare(a, b)) })
	for _, signed := range slices.CompactFunc(sorted, bytes.Equal) {
		bodyBytes, snapshot := len(signed)-ed25519.SignatureSize, &wire.PublisherSnapshot{}
		if bodyBytes > 0 && signature.Verify(key, getSnapshotMessage(networkID, signed[:bodyBytes]), signed[bodyBytes:]) &&
			proto.Unmarshal(signed[:bodyBytes], snapshot) == nil && snapshot.Validate() == nil &&
			slices.Contains(rounds, round.ID{Number: snapshot.Round, Hash: round.Hash(snapshot.HeaderHash)}) {
			return snapshot
		}
	}
	return nil
}

// selectSnapshot returns the reported snapshot that the follower may use, or nil.
func (f *follower) selectSnapshot() *wire.PublisherSnapshot {
	return f.snapshots.findSnapshot(f.context.Config.NetworkID, f.context.Config.PublisherKey, f.snapshotRounds)
}

// updateSnapshotRounds applies a finished scan to snapshotRounds.
func (f *follower) updateSnapshotRounds(scan *chainScan) {
	var scanned []round.ID
	for _, counted := range scan.rounds {
		if scanned = append(scanned, counted.id); counted.hasRows {
			f.snapshotRounds = scanned
			return
		}
	}
	if scan.base == (round.ID{}) || max(scan.lostRound, scan.getUnscannedRound()) > 0 {
		f.snapshotRounds = []round.ID{cmp.Or(scan.lostHeader, scan.next)}
	}
	scanned = append(scanned, f.snapshotRounds...)
	f.snapshotRounds = scanned[:min(len(scanned), maxIdleRoundCount)]
}
