package history

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Term says that a publisher started a term, or with IsEnd that it gave the term up.
type Term struct {
	At    Time       `json:"at"`
	Node  int        `json:"node"`
	Term  round.Term `json:"term"`
	IsEnd bool       `json:"is_end,omitempty"`
}

// Certificate is the moment at which enough nodes store a round's certificate.
type Certificate struct {
	At                  Time         `json:"at"`
	Node                int          `json:"node"`
	Round               round.Number `json:"round"`
	HeaderHash          round.Hash   `json:"header_hash"`
	IsDurabilityReduced bool         `json:"is_durability_reduced,omitempty"`
}

// NewCertificate returns the record of a publisher's notice.
func NewCertificate(notice core.RoundCertified, node int, at Time) Certificate {
	return Certificate{At: at, Node: node, Round: notice.Header.Number, HeaderHash: notice.Header.Hash, IsDurabilityReduced: notice.IsDurabilityReduced}
}

// Submission is one POST /v1/data of GenerateSubmission(Run.Seed, Number, ByteCount).
// OutcomeOK is the acknowledgement.
type Submission struct {
	Request
	Node      int             `json:"node"`
	Number    uint64          `json:"number"`
	ByteCount int             `json:"byte_count"`
	Reference round.Reference `json:"reference,omitzero"`
	// IsKeyed is set for the customer's submissions, which have an idempotency key and share a namespace.
	IsKeyed bool `json:"is_keyed,omitempty"`
}

// GenerateSubmission returns the first byteCount bytes of variant 0 of GeneratePayload.
func GenerateSubmission(seed, number uint64, byteCount int) []byte {
	return GeneratePayload(seed, number, 0, round.CountRows(byteCount))[:byteCount]
}

// Part is a range of a submission's bytes.
type Part struct {
	Submission uint64 `json:"submission"`
	Position   int    `json:"position"`
	Length     int    `json:"length"`
}

// Fragment says that a round holds some of a reference that spans several rounds.
type Fragment struct {
	FirstRound  round.Number `json:"first_round"`
	FirstOffset int          `json:"first_offset"`
	IsLast      bool         `json:"is_last,omitempty"`
}

// GetID returns the ID of the release's header.
func (r *Release) GetID() round.ID { return round.ID{Number: r.Round, Hash: r.HeaderHash} }

// CountRows returns the row count of a release of this run.
func (r *Run) CountRows(release *Release) int {
	if release.Term.IsZero() {
		return r.RowCount
	}
	return release.RowCount
}

// GenerateData returns the payload of a release, without its index and padding.
func (r *Run) GenerateData(release *Release) (data []byte) {
	if release.Term.IsZero() || release.Variant > 0 {
		return GeneratePayload(r.Seed, release.Round, release.Variant, r.CountRows(release))
	}
	for _, part := range release.Parts {
		data = append(data, GenerateSubmission(r.Seed, part.Submission, part.Position+part.Length)[part.Position:]...)
	}
	return data
}

// ListReferenceRounds returns the releases that hold the bytes of reference, or
// nil if its first or last byte was never released. h.Releases must be sorted.
func (h *History) ListReferenceRounds(reference round.Reference) (rounds []*Release) {
	for index := range h.Releases {
		release := &h.Releases[index]
		position := slices.IndexFunc(release.Fragments, func(fragment Fragment) bool {
			return fragment.FirstRound == reference.Round.Number && fragment.FirstOffset == reference.Offset
		})
		isContinuation := position >= 0 && len(rounds) > 0 && release.Term == rounds[0].Term
		if release.GetID() != reference.Round && !isContinuation {
			continue
		}
		rounds = append(rounds, release)
		if position < 0 || release.Fragments[position].IsLast {
			return rounds
		}
	}
	return nil
}

// FindSuperseded returns, by header hash, when a higher term first signed a header
// that does not descend from that one. h.Releases must be sorted.
func (h *History) FindSuperseded() map[round.Hash]Time {
	byHash, supersededAt, isVisited := map[round.Hash]*Release{}, map[round.Hash]Time{}, map[round.Term]bool{}
	for index := range h.Releases {
		byHash[h.Releases[index].HeaderHash] = &h.Releases[index]
	}
	for _, first := range h.Releases {
		if isVisited[first.Term] {
			continue
		}
		isVisited[first.Term] = true
		// A term is one chain, so its ancestors of first are those up to some number.
		lastAncestors := map[round.Term]round.Number{}
		for ancestor, number := byHash[first.ParentHash], first.Round; ancestor != nil && ancestor.Round < number; ancestor = byHash[ancestor.ParentHash] {
			lastAncestors[ancestor.Term], number = max(lastAncestors[ancestor.Term], ancestor.Round), ancestor.Round
		}
		for _, other := range h.Releases {
			if other.Term.Compare(first.Term) < 0 && other.Round > lastAncestors[other.Term] && supersededAt[other.HeaderHash] == 0 {
				supersededAt[other.HeaderHash] = first.At
			}
		}
	}
	return supersededAt
}
