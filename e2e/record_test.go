package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// This file checks a record of clients' requests against promise 6. It uses no state of any node.

// submission is unique data, with every request that carried it.
type submission struct {
	namespace, token string
	// key is empty if the client generates one for each attempt.
	key      string
	digest   [32]byte
	attempts []attempt
}

// attempt is one POST /v1/data. Its times count from the start of the record.
type attempt struct {
	start, end time.Duration
	reference  client.Reference
	err        error
}

// listing is what one call of List or Follow has shown, from the oldest round on.
type listing struct {
	namespace  string
	references []client.Reference
	err        error
}

type requestRecord struct {
	submissions []*submission
	// revocations maps a token to the times of the first request to revoke it, and of the confirmation.
	revocations map[string]attempt
	listings    []listing
	// finalLists maps each namespace to its list after the last reply.
	finalLists map[string][]client.Reference
	fetches    []attempt
}

func (a attempt) String() string {
	return fmt.Sprintf("(%v to %v: round %d, error %v)", a.start, a.end, a.reference.Round(), a.err)
}

// getStatusCode returns the HTTP status of the reply, or 0 if none arrived.
func (a attempt) getStatusCode() int {
	if refusal, isRefusal := errors.AsType[*client.APIError](a.err); isRefusal {
		return refusal.StatusCode
	} else if a.err != nil {
		return 0
	}
	return http.StatusOK
}

func (s *submission) findAcknowledgement() (attempt, bool) {
	if index := slices.IndexFunc(s.attempts, func(a attempt) bool { return a.err == nil }); index >= 0 {
		return s.attempts[index], true
	}
	return attempt{}, false
}

type recordChecker struct {
	*requestRecord
	violations []string
}

func (r *requestRecord) listViolations() []string {
	c := &recordChecker{requestRecord: r}
	for _, submitted := range r.submissions {
		c.checkReplies(submitted)
		c.checkCopies(submitted)
	}
	for namespace, references := range r.finalLists {
		c.checkOrder(namespace, references)
	}
	for _, shown := range r.listings {
		final := r.finalLists[shown.namespace]
		if !slices.Equal(shown.references, final[:min(len(final), len(shown.references))]) {
			c.addViolation("a list of %s is no prefix of the final list: %v, final %v", shown.namespace, shown.references, final)
		}
		c.checkReadError("a list of "+shown.namespace, shown.err)
	}
	for _, fetch := range r.fetches {
		c.checkReadError("the fetch of "+fetch.reference.String(), fetch.err)
	}
	return c.violations
}

func (c *recordChecker) addViolation(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf(format, arguments...))
}

func (c *recordChecker) checkReadError(description string, err error) {
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		c.addViolation("%s failed with an error that is not retryable: %v", description, err)
	}
}

func (c *recordChecker) checkReplies(submitted *submission) {
	revocation, isRevoked := c.revocations[submitted.token]
	first, _ := submitted.findAcknowledgement()
	for _, sent := range submitted.attempts {
		description := fmt.Sprintf("the request to %s at %v", submitted.namespace, sent.start)
		switch statusCode := sent.getStatusCode(); {
		case statusCode == http.StatusOK && isRevoked && sent.start > revocation.end:
			c.addViolation("%s was acknowledged, although its token was revoked by %v", description, revocation.end)
		case statusCode == http.StatusOK && sent.reference != first.reference:
			c.addViolation("%s got a second reference, in round %d after round %d", description, sent.reference.Round(), first.reference.Round())
		case statusCode == http.StatusUnauthorized && (!isRevoked || sent.end < revocation.start):
			c.addViolation("%s got 401 for a valid token", description)
		case !slices.Contains([]int{0, http.StatusOK, http.StatusUnauthorized, http.StatusServiceUnavailable}, statusCode):
			c.addViolation("%s got an error that is not retryable: %v", description, sent.err)
		}
	}
}

func (c *recordChecker) checkCopies(submitted *submission) {
	final, copyCount := c.finalLists[submitted.namespace], 0
	for _, reference := range final {
		if reference.Digest() == submitted.digest {
			copyCount++
		}
	}
	start := submitted.attempts[0].start
	description := fmt.Sprintf("the submission to %s at %v with key %q", submitted.namespace, start, submitted.key)
	if first, isAcknowledged := submitted.findAcknowledgement(); isAcknowledged && !slices.Contains(final, first.reference) {
		c.addViolation("%s was acknowledged in round %d, but is not listed", description, first.reference.Round())
	}
	if revocation, isRevoked := c.revocations[submitted.token]; isRevoked && start > revocation.end && copyCount > 0 {
		c.addViolation("%s is listed, although its token was revoked", description)
	}
	if copyCount > 1 {
		c.addViolation("%s is listed %d times: %v", description, copyCount, submitted.attempts)
	}
}

// checkOrder verifies that no entry was acknowledged before an earlier entry was first sent.
func (c *recordChecker) checkOrder(namespace string, references []client.Reference) {
	var latestStart time.Duration
	for index, reference := range references {
		sourceIndex := slices.IndexFunc(c.submissions, func(other *submission) bool {
			return other.namespace == namespace && other.digest == reference.Digest()
		})
		if sourceIndex < 0 {
			c.addViolation("entry %d of %s was never submitted to that namespace", index, namespace)
			continue
		}
		source := c.submissions[sourceIndex]
		if first, _ := source.findAcknowledgement(); first.reference == reference && first.end < latestStart {
			c.addViolation("entry %d of %s is out of order: acknowledged at %v, but after one that was sent at %v", index, namespace, first.end, latestStart)
		}
		latestStart = max(latestStart, source.attempts[0].start)
	}
}

func TestRecordCheckerFindsEachViolation(t *testing.T) {
	newReference := func(number round.Number, digest byte) client.Reference {
		reference, err := client.ParseReference(round.Reference{Round: round.ID{Number: number}, Length: 1, Digest: round.Hash{digest}}.String())
		require.NoError(t, err)
		return reference
	}
	first, second, duplicate := newReference(1, 1), newReference(2, 2), newReference(3, 2)
	addAttempt := func(r *requestRecord, added attempt) {
		r.submissions[1].attempts = append(r.submissions[1].attempts, added)
	}
	setList := func(r *requestRecord, references ...client.Reference) { r.finalLists["a"] = references }
	for expected, change := range map[string]func(*requestRecord){
		"":                         func(*requestRecord) {},
		"is not listed":            func(r *requestRecord) { setList(r, first) },
		"is listed 2 times":        func(r *requestRecord) { setList(r, first, second, duplicate) },
		"out of order":             func(r *requestRecord) { setList(r, second, first) },
		"never submitted":          func(r *requestRecord) { setList(r, first, second, newReference(3, 3)) },
		"no prefix":                func(r *requestRecord) { r.listings[0].references = []client.Reference{second} },
		"a list of a failed":       func(r *requestRecord) { r.listings[0].err = client.ErrExpired },
		"the fetch of":             func(r *requestRecord) { r.fetches = []attempt{{reference: first, err: client.ErrUnknown}} },
		"second reference":         func(r *requestRecord) { addAttempt(r, attempt{reference: duplicate}) },
		"401 for a valid token":    func(r *requestRecord) { addAttempt(r, attempt{err: &client.APIError{StatusCode: 401}}) },
		"got an error that is not": func(r *requestRecord) { addAttempt(r, attempt{err: &client.APIError{StatusCode: 422}}) },
		"acknowledged, although":   func(r *requestRecord) { addAttempt(r, attempt{start: 9, reference: second}) },
		"listed, although":         func(r *requestRecord) { r.revocations["token"] = attempt{start: 1, end: 2} },
	} {
		record := &requestRecord{
			submissions: []*submission{
				{namespace: "a", token: "token", key: "1", digest: first.Digest(), attempts: []attempt{{start: 1, end: 2, reference: first}}},
				{namespace: "a", token: "token", digest: second.Digest(), attempts: []attempt{
					{start: 3, end: 4, err: &client.APIError{StatusCode: 503}}, {start: 5, end: 6, reference: second},
				}},
			},
			revocations: map[string]attempt{"token": {start: 7, end: 8}},
			listings:    []listing{{namespace: "a", references: []client.Reference{first}, err: client.ErrUnavailable}},
			finalLists:  map[string][]client.Reference{"a": {first, second}},
		}
		change(record)
		violations := record.listViolations()
		require.Equal(t, expected == "", len(violations) == 0, "expected %q, got %q", expected, violations)
		require.Contains(t, fmt.Sprint(violations), expected)
	}
}
