package round

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaunchIsRecognizedAcrossConfigurations(t *testing.T) {
	earlier, launched := Term{Configuration: 1, Counter: 3 * MinLaunchStep}, Term{Configuration: 2, Counter: 2 * MinLaunchStep}
	require.True(t, launched.HasLaunchSince(earlier))
	require.False(t, earlier.HasLaunchSince(launched))
	require.False(t, Term{Configuration: 2, Counter: 1}.HasLaunchSince(earlier))
	require.False(t, Term{Configuration: 2, Counter: launched.Counter + 1}.HasLaunchSince(launched))
}
