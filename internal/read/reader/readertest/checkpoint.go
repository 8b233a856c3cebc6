package readertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint/checkpointtest"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// GetFirstTerm returns a term of the registry's committee.
func (n *Network) GetFirstTerm() round.Term {
	return round.Term{Counter: 1, Committee: n.Registry.GetCommittee().Hash}
}

// SignProof commits a checkpoint of the first term in which exactly the given ascending rounds count.
func (n *Network) SignProof(counted ...round.ID) *checkpoint.Proof {
	return n.SignProofInTerm(n.GetFirstTerm(), counted...)
}

// SignProofInTerm is SignProof for another term of the same committee.
func (n *Network) SignProofInTerm(term round.Term, counted ...round.ID) *checkpoint.Proof {
	contents := checkpoint.Contents{Term: term, FirstRound: 1, FirstSealedRound: 1}
	for _, id := range counted {
		contents = contents.AddRound(id)
	}
	contents.Retention.Floor = n.getFloor()
	return n.SignContents(contents)
}

// SignContents commits contents, whose term is one of the registry's committee.
func (n *Network) SignContents(contents checkpoint.Contents) *checkpoint.Proof {
	var keys []ed25519.PrivateKey
	for _, node := range n.Nodes {
		if n.Registry.GetCommittee().HasSeat(node.NodeID) && round.Hash(node.NodeID) != contents.Term.Publisher {
			keys = append(keys, node.PrivateKey)
		}
	}
	electorate := certificate.Electorate{Committee: n.Registry.GetCommittee()}
	return checkpointtest.SignProof(n.File.NetworkID, contents.Sign(n.PublisherKey, n.File.NetworkID), electorate, keys...)
}

// StoreCertificate gives the certificate of header to one of its holders.
func (n *Network) StoreCertificate(header *round.Header) {
	formed := certificate.Certificate{Header: header, Committee: n.Registry.GetCommittee()}
	for _, node := range n.Nodes {
		formed.Receipts = append(formed.Receipts, certificate.SignReceipt(node.PrivateKey, header, round.AllColumns()))
	}
	index := slices.IndexFunc(n.Mocks, func(node *Node) bool { return node.Record.Columns.Has(int(header.Number % round.ColumnCount)) })
	n.Mocks[index].Certificates.Store(header.Hash, formed.Encode())
}

// CommitEntries adds a round in which each of entries is a submission of the namespace "own", and returns
// their references. It gives every node a proof that counts the rounds of all its calls.
func (n *Network) CommitEntries(entries ...string) []round.Reference {
	return n.CommitAfter(nil, entries...)
}

// CommitAfter is CommitEntries for a round whose index first lists earlier, which start in earlier rounds.
func (n *Network) CommitAfter(earlier []round.Reference, entries ...string) (references []round.Reference) {
	parent := n.GetNewestRound()
	var payload, index []byte
	for _, reference := range earlier {
		index = round.IndexEntry{Namespace: "own", Reference: reference}.AppendEncoding(index)
	}
	for _, entry := range entries {
		reference := round.Reference{Round: round.ID{Number: parent.Number + 1}, Offset: len(payload), Length: int64(len(entry)), Digest: sha256.Sum256([]byte(entry))}
		references, payload = append(references, reference), append(payload, entry...)
		index = round.IndexEntry{Namespace: "own", Reference: reference}.AppendEncoding(index)
	}
	header := n.ReleaseFields(round.HeaderFields{Parent: parent, Term: n.GetFirstTerm(), DataBytes: len(payload), IndexBytes: len(index)}, append(payload, index...))
	for position := range references {
		references[position].Round = header.ID
	}
	n.committed = append(n.committed, header.ID)
	proof := n.SignProof(n.committed...)
	for _, node := range n.Mocks {
		node.Proof.Store(proof)
	}
	return references
}
