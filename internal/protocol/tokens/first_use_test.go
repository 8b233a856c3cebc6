package tokens

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The thief of the publisher key has won the first term, and no update names an operator's token.
func TestPublisherKeyAloneDoesNotChooseTheFirstOperatorsToken(t *testing.T) {
	v := &voter{disk: storetest.NewMemory()}
	v.start()
	v.isFollowing = true
	isStored := v.pushLog(Log{}.appendEntries(signOperator(thief, thief), signCustomer(thief, "rollup", false)))
	knownbug.ExpectFailure(t, "S707", func(t testing.TB) { require.False(t, isStored, "the voter stored a log that the thief started") })
}
