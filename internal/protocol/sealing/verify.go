package sealing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// batchDelay lets the attestations that reach a relay share one message.
	batchDelay = 4 * time.Millisecond
	// maxJobSignatures and maxJobTags keep a job near 1 ms, so that all cores share a batch.
	maxJobSignatures = 16
	maxJobTags       = 512
	// A relay whose cores cannot keep up forwards maxUnsentCount attestations at a time.
	maxUnsentCount = 128
)

// verifier is the state of the checks, which run outside the event loop.
type verifier struct {
	timer        *core.Timer
	runningCount int
}

// signatureJob checks the signatures of attestations of one round.
type signatureJob struct {
	networkID      round.Hash
	id             round.ID
	attestations   []receivedAttestation
	valid, invalid []receivedAttestation
}

func (*signatureJob) GetQueue() core.Queue { return core.QueueVerify }

// CountSignatures implements core.SignatureJob.
func (j *signatureJob) CountSignatures() int { return len(j.attestations) }

func (j *signatureJob) Run(core.Resources) {
	for _, attestation := range j.attestations {
		if (*seal.Attestation)(attestation.encoded).IsSignedBy(attestation.record.PublicKey, j.networkID, j.id) {
			j.valid = append(j.valid, attestation)
		} else {
			j.invalid = append(j.invalid, attestation)
		}
	}
}

// tagJob checks the tags of short attestations of one round. It moves the invalid ones from attestations to invalid.
type tagJob struct {
	id                    round.ID
	attestations, invalid []receivedAttestation
	// keys has an entry for each attestation. Those at missingIndexes are the results of derivation.
	keys           []*seal.TagKey
	missingIndexes []int
	derivation     keyJob
}

func (*tagJob) GetQueue() core.Queue { return core.QueueVerify }

// CountOperations implements core.CryptographicJob.
func (j *tagJob) CountOperations() core.Operations {
	return core.Operations{Tags: len(j.keys), TagKeys: len(j.missingIndexes)}
}

func (j *tagJob) Run(resources core.Resources) {
	j.derivation.Run(resources)
	for position, index := range j.missingIndexes {
		j.keys[index] = j.derivation.keys[position]
	}
	valid := j.attestations[:0]
	for index, attestation := range j.attestations {
		if attestation.getShort().HasValidTag(j.keys[index], j.id) {
			valid = append(valid, attestation)
		} else {
			j.invalid = append(j.invalid, attestation)
		}
	}
	j.attestations = valid
}

func (s *Service) scheduleVerification() {
	if s.sealer != nil {
		s.startVerifyJobs()
	} else if !s.verifier.timer.IsPending() {
		s.verifier.timer = s.context.After(batchDelay, func() {
			s.forwardAttestations()
			s.startVerifyJobs()
		})
	}
}

// startVerifyJobs keeps one job per core running, for the highest round first.
func (s *Service) startVerifyJobs() {
	for s.verifier.runningCount < core.QueueVerify.CountWorkers(s.context.Config.CoreCount) {
		var highest *collection
		for _, c := range s.collections {
			if len(c.unverified)+len(c.unverifiedShort) > 0 && (highest == nil || c.id.Number > highest.id.Number) {
				highest = c
			}
		}
		switch {
		case highest == nil:
			return
		case len(highest.unverifiedShort) > 0:
			s.startTagJob(highest)
		default:
			s.startSignatureJob(highest)
		}
	}
}

// takeUnverified removes up to maxCount attestations from a queue of c, and returns those that are still of use.
func (s *Service) takeUnverified(c *collection, queue *[]receivedAttestation, maxCount int) []receivedAttestation {
	count := min(len(*queue), maxCount)
	taken := (*queue)[:count:count]
	*queue = (*queue)[count:]
	return slices.DeleteFunc(taken, func(attestation receivedAttestation) bool {
		return !s.isNew(c, attestation) || s.context.Peers.IsBanned(attestation.sender.ID)
	})
}

func (s *Service) startSignatureJob(c *collection) {
	job := &signatureJob{networkID: s.context.Config.NetworkID, id: c.id, attestations: s.takeUnverified(c, &c.unverified, maxJobSignatures)}
	if len(job.attestations) == 0 {
		return
	}
	s.verifier.runningCount++
	s.context.StartJob(job, func() {
		for _, attestation := range job.invalid {
			s.context.Peers.Ban(attestation.sender.ID, "attestation has an invalid signature")
		}
		s.finishVerifyJob(c, job.valid)
	})
}

func (s *Service) startTagJob(c *collection) {
	config, keys := s.context.Config, s.getTagKeys()
	job := &tagJob{
		id: c.id, attestations: s.takeUnverified(c, &c.unverifiedShort, maxJobTags),
		derivation: keyJob{networkID: config.NetworkID, publisherKey: config.PublisherPrivateKey},
	}
	if len(job.attestations) == 0 || !config.HasPublisherKey() {
		return
	}
	job.keys = make([]*seal.TagKey, len(job.attestations))
	for index, attestation := range job.attestations {
		var isDerived bool
		if job.keys[index], isDerived = keys.byMember[attestation.signer]; !isDerived {
			job.missingIndexes, job.derivation.members = append(job.missingIndexes, index), append(job.derivation.members, attestation.record)
		}
	}
	s.verifier.runningCount++
	s.context.StartJob(job, func() {
		job.derivation.storeKeys(keys)
		s.chargeInvalidTags(c, job.invalid)
		s.finishVerifyJob(c, job.attestations)
	})
}

// chargeInvalidTags bans the senders of more invalid tags than a relay can have forwarded. A relay cannot check tags.
func (s *Service) chargeInvalidTags(c *collection, invalid []receivedAttestation) {
	if c.seal != nil {
		return
	}
	for _, attestation := range invalid {
		sender := attestation.sender.ID
		if c.invalidTagCounts[sender]++; c.invalidTagCounts[sender] == s.getMaxAttestationCount()+1 {
			s.context.Peers.Ban(sender, "too many attestations have an invalid tag")
		}
	}
}

func (s *Service) finishVerifyJob(c *collection, valid []receivedAttestation) {
	s.verifier.runningCount--
	if c.seal == nil {
		c.unsent = append(c.unsent, s.addVerified(c, valid)...)
	}
	if !s.verifier.timer.IsPending() || len(c.unverified) >= maxJobSignatures {
		s.startVerifyJobs()
	}
	if s.verifier.runningCount == 0 || len(c.unsent) >= maxUnsentCount {
		s.forwardAttestations()
	}
}
