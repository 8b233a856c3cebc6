// Package checkpointtest commits checkpoints for tests.
package checkpointtest

import (
	"crypto/ed25519"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// SignProof returns the proof of signed with a vote by each of voterKeys.
func SignProof(
	networkID round.Hash, signed *checkpoint.Checkpoint, electorate certificate.Electorate,
	voterKeys ...ed25519.PrivateKey,
) *checkpoint.Proof {
	proof := &checkpoint.Proof{Checkpoint: signed, Electorate: electorate}
	for _, key := range voterKeys {
		proof.Votes = append(proof.Votes, checkpoint.SignVote(key, networkID, signed.Hash))
	}
	return proof
}
