package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/httpreply"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/failover"
)

// DefaultFailoverTimeout is the default of Publisher.FailoverTimeout.
const DefaultFailoverTimeout = time.Minute

// ErrNoActivePublisher reports that no URL led to a publisher with a term, or that the
// publisher has stopped answering. A later call may succeed.
var ErrNoActivePublisher = failover.ErrNoActivePublisher

func (p Publisher) getPublishers() failover.Publishers {
	return failover.Publishers{
		URLs: append([]string{p.URL}, p.StandbyURLs...), Timeout: cmp.Or(p.FailoverTimeout, DefaultFailoverTimeout),
		GetTerm: p.getTerm, GetRefusal: getRefusal, IsLocalFailure: isLocalFailure,
	}
}

func getRefusal(err error) *httpreply.Refusal {
	refusal, _ := errors.AsType[*APIError](err)
	return (*httpreply.Refusal)(refusal)
}

func hasRefusalCode(err error, code string) bool {
	refusal := getRefusal(err)
	return refusal != nil && refusal.Code == code
}

// getTerm fails unless the publisher at url is active.
func (p Publisher) getTerm(ctx context.Context, url string) (round.Term, error) {
	return failover.ReadTerm(ctx, url, func(request *http.Request, reply any) error { return p.sendRequest(request, reply, maxReplyBytes) })
}
