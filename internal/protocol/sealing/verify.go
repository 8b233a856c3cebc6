package sealing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// batchDelay lets the attestations that reach a relay share one job and one message.
	batchDelay = 10 * time.Millisecond
	// maxJobSignatures keeps a job near 2 ms, so that little is verified beyond what a seal needs.
	maxJobSignatures = 32
)

// verifier is the state of the signature checks, which run outside the event loop.
type verifier struct {
	timer        *core.Timer
	runningCount int
}

// verifyJob checks attestations of one round.
type verifyJob struct {
	networkID      round.Hash
	id             round.ID
	attestations   []receivedAttestation
	valid, invalid []receivedAttestation
}

func (*verifyJob) GetQueue() core.Queue { return core.QueueVerify }

// CountSignatures implements core.SignatureJob.
func (j *verifyJob) CountSignatures() int { return len(j.attestations) }

func (j *verifyJob) Run(core.Resources) {
	for _, attestation := range j.attestations {
		if attestation.IsValidFor(j.networkID, j.id) {
			j.valid = append(j.valid, attestation)
		} else {
			j.invalid = append(j.invalid, attestation)
		}
	}
}

func (s *Service) scheduleVerification() {
	if s.sealer != nil {
		s.startVerifyJobs()
	} else if !s.verifier.timer.IsPending() {
		s.verifier.timer = s.context.After(batchDelay, s.startVerifyJobs)
	}
}

// startVerifyJobs keeps one job per core running, for the highest round first.
func (s *Service) startVerifyJobs() {
	for s.verifier.runningCount < core.QueueVerify.CountWorkers(s.context.Config.CoreCount) {
		var highest *collection
		for _, c := range s.collections {
			if len(c.unverified) > 0 && (highest == nil || c.id.Number > highest.id.Number) {
				highest = c
			}
		}
		if highest == nil {
			return
		}
		s.startVerifyJob(highest)
	}
}

func (s *Service) startVerifyJob(c *collection) {
	count := min(len(c.unverified), maxJobSignatures)
	job := &verifyJob{networkID: s.context.Config.NetworkID, id: c.id}
	job.attestations = slices.DeleteFunc(c.unverified[:count:count], func(attestation receivedAttestation) bool {
		return !c.isNew(attestation) || s.context.Peers.IsBanned(attestation.sender)
	})
	c.unverified = c.unverified[count:]
	if len(job.attestations) == 0 {
		return
	}
	s.verifier.runningCount++
	s.context.StartJob(job, func() {
		s.verifier.runningCount--
		for _, attestation := range job.invalid {
			s.context.Peers.Ban(attestation.sender, "attestation has an invalid signature")
		}
		if c.seal == nil {
			s.addVerified(c, job.valid)
		}
		if !s.verifier.timer.IsPending() || len(c.unverified) >= maxJobSignatures {
			s.startVerifyJobs()
		}
	})
}
