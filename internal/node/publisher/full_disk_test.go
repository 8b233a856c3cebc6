package publisher_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

func TestFullDiskIsAFailureThatClientsRetryAtTheStandby(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.IsRead() {
				return nil
			}
			return syscall.ENOSPC
		})
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publishing.ErrDiskFailure)
	})
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.FS = smallVolume{h.fileSystem, 1_000_000}
		h.startPublisher()
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publishing.ErrDiskFailure)
	})
}
