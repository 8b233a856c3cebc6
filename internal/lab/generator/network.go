package generator

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// voteKey is the state of package election.
const voteKey = "vote"

// chainPaths are the files of a data directory that describe its rounds, besides the proof and the vote.
var chainPaths = []string{"store/segments", "store/oldest", "store/newest", "store/state/retention", "store/state/" + certification.CommitteeHistoryKey, "publisher"}

// storedNetwork is a stopped network with open stores.
type storedNetwork struct {
	file         *network.File
	publisherKey ed25519.PrivateKey
	// proof is the newest that any node has stored.
	proof         *checkpoint.Proof
	nodes, voters []*storedNode
	directory     *membership.Directory
}

type storedNode struct {
	dataDirectory string
	key           ed25519.PrivateKey
	record        *membership.Record
	disk          *store.Disk
}

// openNetwork changes no round. It fails if a node is running.
func openNetwork(directory string) (_ *storedNetwork, err error) {
	n := &storedNetwork{}
	defer func() {
		if err != nil {
			err = errors.Join(err, n.closeStores())
		}
	}()
	if n.file, err = network.Load(filepath.Join(directory, network.FileName)); err != nil {
		return nil, err
	}
	if n.publisherKey, err = identity.ReadKeyFile(filepath.Join(directory, network.PublisherKeyFileName)); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(provision.GetDataDirectory(directory, ""))
	if err != nil {
		return nil, err
	}
	var records []*membership.Record
	for _, entry := range entries {
		added := &storedNode{dataDirectory: provision.GetDataDirectory(directory, entry.Name())}
		n.nodes = append(n.nodes, added)
		if err := n.openNode(added); err != nil {
			return nil, fmt.Errorf("node %s: %w", entry.Name(), err)
		}
		records = append(records, added.record)
	}
	if n.proof == nil {
		return nil, fmt.Errorf("no node in %s has stored a checkpoint; run the network for a round first", directory)
	}
	for _, candidate := range n.nodes {
		id := candidate.record.NodeID
		candidate.record.IsPublisher = slices.ContainsFunc(n.proof.Publishers, func(record *membership.Record) bool { return record.NodeID == id })
		if n.proof.Committee.HasSeat(id) && !candidate.record.IsPublisher {
			n.voters = append(n.voters, candidate)
		}
	}
	n.directory = membership.NewDirectory(records)
	return n, nil
}

// openNode takes the node's custody count from its newest round.
func (n *storedNetwork) openNode(opened *storedNode) (err error) {
	if opened.key, err = identity.Load(opened.dataDirectory, n.file.NetworkID); err != nil {
		return err
	}
	if err := n.openStore(opened); err != nil {
		return err
	}
	newest := opened.disk.GetNewestHeader()
	if newest == nil {
		return errors.New("the store has no round; run the network for a round first")
	}
	_, variant, _ := store.FindVariant(opened.disk, newest.ID)
	opened.record = membership.NewRecord(identity.GetPublicKey(opened.key), nil, 0, custody.NewHistory(max(custody.MinGroupCount, variant.PinnedGroupCount)))
	encoded, err := opened.disk.ReadState(certification.ProofKey)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	proof, err := checkpoint.VerifyProof(n.file, encoded)
	if err == nil && proof.Checkpoint.IsNewerThan(n.proof.GetCheckpoint()) {
		n.proof = proof
	}
	return err
}

func (n *storedNetwork) openStore(opened *storedNode) (err error) {
	options := store.Options{NetworkID: n.file.NetworkID, RetentionRounds: n.file.RetentionRounds}
	opened.disk, err = store.Open(vfs.OS, filepath.Join(opened.dataDirectory, node.StoreDirectoryName), options)
	return err
}

func (n *storedNetwork) closeStores() (err error) {
	for _, opened := range n.nodes {
		if opened.disk != nil {
			err = errors.Join(err, opened.disk.Close())
		}
	}
	return err
}

func (n *storedNetwork) updateNodes(update func(*storedNode) error) error {
	return runParallel(len(n.nodes), func(index int) error { return update(n.nodes[index]) })
}

func (n *storedNetwork) deleteRounds() error {
	return n.updateNodes(func(target *storedNode) error {
		err := target.disk.Close()
		for _, path := range chainPaths {
			err = errors.Join(err, os.RemoveAll(filepath.Join(target.dataDirectory, path)))
		}
		return cmp.Or(err, n.openStore(target))
	})
}

// storeRounds commits what each node keeps of rounds.
func (n *storedNetwork) storeRounds(rounds []generatedRound) error {
	return n.updateNodes(func(target *storedNode) error {
		columns, batches := target.record.Columns, make([]store.Batch, len(rounds))
		for index := range rounds {
			generated, batch := &rounds[index], &batches[index]
			header := generated.header
			*batch = store.Batch{Header: header, PinnedGroupCount: columns.Len(), Seal: generated.seal[:], Verdict: &store.Verdict{
				AcceptedAt: header.ReleasedAt.Add(time.Second), CustodyColumns: columns, SampledColumns: sampling.DrawColumns(target.key, header.Hash, columns),
			}}
			if certificate.IsHolder(n.directory, target.record.NodeID, header.Number) {
				batch.Certificate = generated.certificate
			}
			for column := range columns.All() {
				if generated.columns != nil {
					batch.Columns = append(batch.Columns, generated.columns[column:column+1])
				}
			}
		}
		return target.disk.Commit(batches...)
	})
}

// commitCheckpoint stores the proof of signed at every node, and makes it the subject of every vote.
func (n *storedNetwork) commitCheckpoint(signed *checkpoint.Checkpoint) error {
	proof := checkpoint.Proof{Checkpoint: signed, Electorate: n.proof.Electorate}
	for _, voter := range n.voters {
		proof.Votes = append(proof.Votes, checkpoint.SignVote(voter.key, n.file.NetworkID, signed.Hash))
	}
	encoded := proof.Encode()
	if _, err := checkpoint.VerifyProof(n.file, encoded); err != nil {
		return err
	}
	return n.updateNodes(func(target *storedNode) error {
		return cmp.Or(target.disk.PruneBefore(signed.GetFloor()), target.disk.WriteReservedState(certification.ProofKey, encoded), replaceVote(target.disk, signed))
	})
}

// replaceVote keeps the grants of the node's vote, if it has one.
func replaceVote(target store.Store, signed *checkpoint.Checkpoint) error {
	encoded, err := target.ReadState(voteKey)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	var stored struct{ Grants json.RawMessage }
	if err := cmp.Or(err, json.Unmarshal(encoded, &stored)); err != nil {
		return err
	}
	return target.WriteStateWithID(voteKey, func(stateID string) ([]byte, error) {
		return json.Marshal(map[string]any{
			"Grants": stored.Grants, "Checkpoint": signed.Encode(), "StateID": stateID,
			"CommittedRound": signed.Round, "CommittedSections": signed.EncodeSections(),
		})
	})
}
