package round

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaunchIsRecognizedAcrossConfigurations(t *testing.T) {
	earlier, launched := Term{Configuration: 1, Counter: 3}, Term{Configuration: 2, Counter: 2 * MinLaunchStep}
	continued := Term{Configuration: 3, Counter: launched.Counter + 1}
	require.True(t, launched.HasLaunchSince(earlier))
	require.True(t, continued.HasLaunchSince(earlier))
	require.False(t, continued.HasLaunchSince(launched))
	require.False(t, earlier.HasLaunchSince(launched))
	require.False(t, launched.HasLaunchSince(Term{Configuration: 3, Counter: 1}))
	require.False(t, Term{Configuration: 2, Counter: 1}.HasLaunchSince(earlier))
	require.False(t, Term{Configuration: 2, Counter: launched.Counter + 1}.HasLaunchSince(launched))
}
