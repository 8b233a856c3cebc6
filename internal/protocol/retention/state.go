package retention

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const stateKey = "retention"

// state is what a Maintainer stores, as JSON. Losing it can only delay expiry.
type state struct {
	// Window is the retention window whose steps Ages counts.
	Window time.Duration
	// BaseVersion and LaunchVersion are the last such updates that Ages and the store's oldest round reflect.
	BaseVersion, LaunchVersion uint64
	// Uptime is the sum of the monotonic time of all runs. It never advances faster than real time.
	Uptime time.Duration
	// PhaseOffset is what Uptime lacks to a multiple of the step duration when a step ends.
	PhaseOffset time.Duration
	Ages        ageTable
	Guard       guard
	Hold        hold `json:",omitzero"`
}

// getMeasurement returns Ages with its phase.
func (s *state) getMeasurement() measurement {
	step := getStepDuration(s.Window)
	return measurement{ages: s.Ages, phase: (s.Uptime + s.PhaseOffset) % step, step: step}
}

// setMeasurement is the inverse of getMeasurement.
func (s *state) setMeasurement(measured measurement) {
	s.Ages, s.PhaseOffset = measured.ages, (measured.phase-s.Uptime%measured.step+measured.step)%measured.step
}

// advanceUptime adds elapsed to Uptime and to Ages.
func (s *state) advanceUptime(elapsed time.Duration) {
	measured := s.getMeasurement()
	measured.advance(elapsed)
	s.Ages, s.Uptime = measured.ages, s.Uptime+elapsed
}

func newState(file *network.File) state {
	return state{Window: file.GetRetention(), BaseVersion: file.Base.Version, LaunchVersion: file.LaunchVersion}
}

// readState returns the stored state, or an empty one if that is unreadable. A store
// that has never had a state gets the ages that an earlier release has measured.
func readState(source store.Store, file *network.File) state {
	var stored state
	encoded, err := source.ReadState(stateKey)
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err == nil && stored.Window == file.GetRetention() {
		return stored
	}
	initial := newState(file)
	// The store reflects only the bases and launches that precede its newest round.
	var version uint64
	if newest := source.GetNewestHeader(); newest != nil {
		version = newest.Term.Configuration
	}
	if version < file.Base.PreviousVersion {
		initial.BaseVersion = 0
	} else if version < file.Base.Version {
		initial.BaseVersion = file.Base.PreviousVersion
	}
	if version < file.LaunchVersion {
		initial.LaunchVersion = 0
	}
	if errors.Is(err, store.ErrNotFound) {
		initial.Ages = importAges(source, file.GetRetention())
	}
	return initial
}
