package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestOperatorConsentsToAnOffer(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := startOperatedNetwork(t, time.Second)
	member := n.Nodes[7]
	id := n.listNodeIDs(member)[0]
	consent := []string{"registry", "consent", "--network", n.operatorFile, id, "--group-count"}
	offer := func(body string) error {
		return member.GetClient().Call(t.Context(), http.MethodPut, "/v1/custody", strings.NewReader(body), new(map[string]any))
	}
	require.Contains(t, requireSuccess(t, append(consent, "100")...), id+": up to 100 columns")
	devnettest.WaitUntil(t, "the member has the limit", func() bool { return waitForStatus(t, member).MaxGroupCount == 100 })
	require.ErrorContains(t, offer(`{"group_count": 120}`), "registry consent "+id+" --group-count 120")
	requireSuccess(t, append(consent, "120")...)
	devnettest.WaitUntil(t, "the rise", func() bool { return offer(`{"group_count": 120}`) == nil })
	requireFailure(t, "only its removal", append(consent, "119")...)
}
