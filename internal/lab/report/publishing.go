package report

import (
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

// Publishing has the figures of the publishers.
type Publishing struct {
	// CertificateSeconds covers the certified rounds, from the release until the
	// certificate is durable. UncertifiedCount counts the other available rounds.
	CertificateSeconds     Distribution `json:"certificate_seconds"`
	UncertifiedCount       int          `json:"uncertified_count"`
	ReducedDurabilityCount int          `json:"reduced_durability_count"`
	TermCount              int          `json:"term_count"`
	// MaxGapSeconds is the longest time between two consecutive releases.
	MaxGapSeconds Seconds `json:"max_gap_seconds"`
	// MeanRowCount covers the available rounds.
	MeanRowCount float64  `json:"mean_row_count"`
	Submissions  Requests `json:"submissions"`
	// AcknowledgementSeconds covers the acknowledged submissions, from the release of their last round.
	AcknowledgementSeconds Distribution `json:"acknowledgement_seconds"`
}

func (b *builder) addPublishing() {
	figures, certifiedAt := &b.Publishing, map[round.Hash]history.Time{}
	for _, certificate := range slices.Backward(b.history.Certificates) {
		certifiedAt[certificate.HeaderHash] = certificate.At
		if certificate.IsDurabilityReduced {
			figures.ReducedDurabilityCount++
		}
	}
	var waits []Seconds
	rowCount := 0
	for index, release := range b.releases {
		summary := &b.Rounds[index]
		summary.CertificateSeconds = Seconds(math.Inf(1))
		if at, isCertified := certifiedAt[release.HeaderHash]; isCertified {
			summary.CertificateSeconds = Seconds(at.Sub(release.At).Seconds())
		}
		if summary.IsAvailable {
			waits, rowCount = append(waits, summary.CertificateSeconds), rowCount+summary.RowCount
		}
		figures.MaxGapSeconds = max(figures.MaxGapSeconds, Seconds(release.At.Sub(b.releases[max(0, index-1)].At).Seconds()))
	}
	figures.MeanRowCount = divide(float64(rowCount), float64(len(waits)))
	figures.CertificateSeconds = NewDistribution(slices.DeleteFunc(waits, Seconds.IsInfinite))
	figures.UncertifiedCount = len(waits) - figures.CertificateSeconds.Count
	for _, term := range b.history.Terms {
		if !term.IsEnd {
			figures.TermCount++
		}
	}
	figures.Submissions = summarizeRequests(b.history.Submissions, func(submission history.Submission) history.Request { return submission.Request })
	figures.AcknowledgementSeconds = NewDistribution(listAcknowledgementWaits(b.history))
}

func listAcknowledgementWaits(h *history.History) (waits []Seconds) {
	for _, submission := range h.Submissions {
		if submission.Outcome != history.OutcomeOK {
			continue
		}
		// A retry that began after the release did not wait for it.
		if rounds := h.ListReferenceRounds(submission.Reference); len(rounds) > 0 && submission.At <= rounds[len(rounds)-1].At {
			waits = append(waits, Seconds(submission.End.Sub(rounds[len(rounds)-1].At).Seconds()))
		}
	}
	return waits
}

// DescribeBehavior returns what the publisher did with the round.
func (r Round) DescribeBehavior() string {
	if r.IsSuperseded {
		return string(r.Behavior) + ", superseded"
	}
	return string(r.Behavior)
}
