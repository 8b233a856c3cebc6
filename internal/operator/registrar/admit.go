package registrar

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// The delay between two assessments of a wave doubles from minWaveDelay to maxWaveDelay, because each is an audit.
const minWaveDelay, maxWaveDelay = time.Second, 5 * time.Minute

// AdmitOptions configure Admit.
type AdmitOptions struct {
	// Timeout bounds the wait until each wave is safe.
	Timeout time.Duration
	// WaveSize, if positive, admits one wave of up to that size, whether or not it is safe.
	WaveSize int
	// Collected, if not nil, admits one wave of these requests. It is required offline.
	Collected *Requests
	// IsDryRun and Confirm are those of each wave's Edit. A dry run shows one wave.
	IsDryRun bool
	Confirm  func(Change) bool
	// OnWave, if not nil, is called after each wave.
	OnWave func(AdmittedWave)
}

// AdmittedWave is one registry change that has admitted nodes.
type AdmittedWave struct {
	Change
	Admitted []Applicant `json:"admitted"`
}

// Admission is the result of Admit.
type Admission struct {
	Waves []AdmittedWave `json:"waves"`
	// Remaining are the applicants that were not admitted.
	Remaining []Applicant `json:"remaining"`
	// Awaited says why running ones remain, if a further wave was not safe.
	Awaited string `json:"awaited,omitempty"`
}

// Admit registers the running applicants in safe waves, and reseats the committee after each.
// The Admission is also valid with an error. It can be repeated after any interruption.
func (r *Registrar) Admit(ctx context.Context, options AdmitOptions) (Admission, error) {
	admission := Admission{Waves: []AdmittedWave{}}
	if _, err := r.Network.ReadRegistryKey(r.getKeyPath()); errors.Is(err, fs.ErrNotExist) {
		return admission, err
	}
	isSingleWave := options.IsDryRun || options.WaveSize > 0 || options.Collected != nil
	if !options.IsDryRun && r.isOnline() && options.Collected == nil {
		if err := r.completeAdmission(ctx, options.Confirm); err != nil {
			return admission, err
		}
	}
	for {
		requests, err := r.waitForWave(ctx, options)
		admission.Remaining, admission.Awaited = requests.Applicants, requests.Wave.Awaited
		if err != nil || options.Collected == nil && requests.Wave.Size == 0 {
			return admission, err
		}
		wave, err := r.admitWave(ctx, requests, options)
		if err != nil || len(wave.Admitted) == 0 {
			return admission, err
		}
		isAdmitted := map[identity.NodeID]bool{}
		for _, applicant := range wave.Admitted {
			isAdmitted[applicant.NodeID] = true
		}
		admission.Remaining = slices.DeleteFunc(admission.Remaining, func(applicant Applicant) bool { return isAdmitted[applicant.NodeID] })
		if wave.IsSent {
			err = r.seatWave(ctx, &wave, isAdmitted, options.Confirm)
		}
		admission.Waves = append(admission.Waves, wave)
		if options.OnWave != nil {
			options.OnWave(wave)
		}
		if err != nil || isSingleWave {
			return admission, err
		}
	}
}

// completeAdmission finishes an interrupted call: it sends an unconfirmed registry, and fills free seats.
func (r *Registrar) completeAdmission(ctx context.Context, confirm func(Change) bool) error {
	local, _, err := r.loadNewest(ctx)
	if err = cmp.Or(err, r.downloadError); err != nil || local.GetSections()[membership.SectionUsedInvitations] == nil {
		return err
	}
	if len(local.ancestors) > 0 {
		if _, err := r.EditRegistry(ctx, Edit{Confirm: confirm}); err != nil {
			return err
		}
		r.waitForRecords(ctx, slices.DeleteFunc(local.changedMembers, func(id identity.NodeID) bool { return !local.HasMember(id) }))
	}
	committee := local.GetCommittee()
	hasFreeSeat := len(committee.Seats) < membership.MaxCommitteeSize && slices.ContainsFunc(
		assessment{directory: r.downloadDirectory(ctx)}.getKnownRecords().ListRecords(),
		func(record *membership.Record) bool { return record.CanVote() && !committee.HasSeat(record.NodeID) })
	if hasFreeSeat {
		_, err = r.EditRegistry(ctx, Edit{IsReseating: true, Confirm: confirm})
	}
	return err
}

// waitForWave returns once a wave is safe, no applicant is running, or options.Timeout has passed. Wave.Size is 0 in the last two cases.
func (r *Registrar) waitForWave(ctx context.Context, options AdmitOptions) (Requests, error) {
	if options.Collected != nil {
		requests := *options.Collected
		requests.Wave.Size = cmp.Or(options.WaveSize, requests.Wave.Size)
		return requests, nil
	}
	deadline, reported := time.Now().Add(options.Timeout), ""
	for delay := minWaveDelay; ; delay = min(2*delay, maxWaveDelay) {
		requests, err := r.readApplicants(ctx)
		if err != nil || requests.CountApplicants(ApplicantRunning) == 0 {
			return requests, err
		}
		if requests.Wave.Size = options.WaveSize; options.WaveSize == 0 {
			requests.Wave, err = r.assessWave(ctx, reader.DefaultAuditSampleCount)
		}
		if err != nil || requests.Wave.Size > 0 || options.IsDryRun || !time.Now().Before(deadline) {
			return requests, err
		}
		if requests.Wave.Awaited != reported {
			reported = requests.Wave.Awaited
			fmt.Fprintf(r.Progress, "Waiting before the next wave. %s\n", reported)
		}
		if !sleep.For(ctx, min(delay, time.Until(deadline))) {
			return requests, ctx.Err()
		}
	}
}

// admitWave chooses the applicants within the edit, so that it uses the ledger of the registry that it succeeds.
func (r *Registrar) admitWave(ctx context.Context, requests Requests, options AdmitOptions) (wave AdmittedWave, err error) {
	var held []remote.HeldRequest
	for _, applicant := range requests.Applicants {
		if options.Collected == nil || applicant.Request.Verify(r.Network) == nil {
			held = append(held, applicant.HeldRequest)
		}
	}
	edit := Edit{IsDryRun: options.IsDryRun, Confirm: options.Confirm, IsReseating: r.isOnline()}
	// Without the records no hazard of a committee is known, so only the members of a safe wave are seated.
	if !r.isOnline() && requests.Wave.Awaited == "" {
		edit.IsReseating, edit.seatable = len(requests.Wave.Seatable) > 0, requests.Wave.Seatable
	}
	edit.EditSections = func(newest *membership.Registry, sections membership.Sections) (err error) {
		if options.Collected != nil && !bytes.Equal(newest.GetHead().Encode(), requests.RegistryHead) {
			return fmt.Errorf("the requests were not collected with registry version %d; send that version or copy the network's registry.bin here, and collect them again",
				newest.GetHead().Version)
		}
		wave.Admitted, err = r.chooseApplicants(ctx, held, newest, requests.Wave.Size, options.IsDryRun)
		if len(wave.Admitted) == 0 {
			return err
		}
		ledger, _ := invitation.ReadLedger(newest) // chooseApplicants has read it.
		ledger.Prune(r.getTime())
		for _, applicant := range wave.Admitted {
			ledger.MarkUsed(applicant.Request.Invitation.ID)
		}
		sections[membership.SectionUsedInvitations] = ledger.Encode()
		return nil
	}
	edit.Apply = func(stakes Stakes) error {
		for _, applicant := range wave.Admitted {
			stakes[applicant.NodeID] = applicant.Request.Invitation.Stake
		}
		return nil
	}
	wave.Change, err = r.EditRegistry(ctx, edit)
	return wave, err
}

// chooseApplicants returns the oldest maxCount running applicants. Their names are stored before
// the registry is signed, because a request is gone once its node is a member.
func (r *Registrar) chooseApplicants(ctx context.Context, held []remote.HeldRequest, registry *membership.Registry, maxCount int, isDryRun bool) ([]Applicant, error) {
	stored, err := roster.Load(r.Network)
	if err != nil {
		return nil, err
	}
	applicants, err := listApplicants(held, registry, stored, r.getTime())
	applicants = slices.DeleteFunc(applicants, func(applicant Applicant) bool { return applicant.State != ApplicantRunning })
	applicants = applicants[:min(len(applicants), maxCount)]
	if err != nil || isDryRun {
		return applicants, err
	}
	err = roster.Update(ctx, r.Network, func(stored *roster.Roster) error {
		for _, applicant := range applicants {
			stored.SetPerson(applicant.NodeID, applicant.Person)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return applicants, nil
}

// seatWave waits for the records of the admitted nodes, reseats the committee, and adds the effect to wave.
func (r *Registrar) seatWave(ctx context.Context, wave *AdmittedWave, isAdmitted map[identity.NodeID]bool, confirm func(Change) bool) error {
	absent := r.waitForRecords(ctx, slices.Collect(maps.Keys(isAdmitted)))
	if len(absent) > 0 {
		fmt.Fprintf(r.Progress, "%d admitted nodes have not answered within %s, so the next admission seats them: %s.\n", len(absent), joinTimeout, formatNodeIDs(absent))
	}
	reseated, err := r.EditRegistry(ctx, Edit{IsReseating: true, Confirm: confirm})
	if err != nil {
		return fmt.Errorf("the nodes are admitted, but the committee was not reseated, so repeat the command: %w", err)
	}
	wave.addReseating(reseated)
	return nil
}
