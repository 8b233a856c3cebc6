package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

const retryDelay = 100 * time.Millisecond

// recorder runs the clients of an operatedNetwork, and records their requests.
type recorder struct {
	network   *operatedNetwork
	startedAt time.Time

	// mutex guards the fields below, and the attempts of every submission.
	mutex  sync.Mutex
	record requestRecord
	random *rand.Rand
	data   map[*submission][]byte
	// completedCounts maps each worker's name to the number of its completed operations.
	completedCounts map[string]int
}

func newRecorder(network *operatedNetwork, seed uint64) *recorder {
	return &recorder{
		network: network, startedAt: time.Now(), random: rand.New(rand.NewPCG(seed, 1)),
		record: requestRecord{revocations: map[string]attempt{}, finalLists: map[string][]client.Reference{}},
		data:   map[*submission][]byte{}, completedCounts: map[string]int{},
	}
}

func (r *recorder) runLocked(function func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	function()
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startedAt) }

func (r *recorder) drawIndex(count int) (index int) {
	r.runLocked(func() { index = r.random.IntN(count) })
	return index
}

// repeatUntilDone calls tryOnce with the index of each publisher in turn. It returns false if ctx ends first.
func (r *recorder) repeatUntilDone(ctx context.Context, tryOnce func(publisherIndex int) (isDone bool)) bool {
	count := len(r.network.ListPublishers())
	for index := r.drawIndex(count); ctx.Err() == nil; index = (index + 1) % count {
		if tryOnce(index) {
			return true
		}
		time.Sleep(retryDelay)
	}
	return false
}

// newSubmission draws new data, a quarter of which spans several rounds.
func (r *recorder) newSubmission(namespace, token string, hasKey bool) *submission {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	data := make([]byte, []int{32, 1000, 20_000, 2*round.RowPayloadBytes + 1}[r.random.IntN(4)])
	for index := range data {
		data[index] = byte(r.random.Uint32())
	}
	created := &submission{namespace: namespace, token: token, digest: sha256.Sum256(data)}
	if hasKey {
		created.key = fmt.Sprint("key-", len(r.data))
	}
	r.data[created] = data
	return created
}

// sendUntilAnswered repeats a submission until it gets a final reply. With a key, the
// client abandons a quarter of its requests within 1.5 s, whatever has become of them.
func (r *recorder) sendUntilAnswered(ctx context.Context, submitted *submission) bool {
	var data []byte
	r.runLocked(func() { data = r.data[submitted] })
	return r.repeatUntilDone(ctx, func(publisherIndex int) bool {
		timeout := devnettest.Timeout
		if submitted.key != "" && r.drawIndex(4) == 0 {
			timeout = time.Duration(1+r.drawIndex(1500)) * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		publisher, start := client.Publisher{URL: r.network.ListPublisherURLs()[publisherIndex], Token: submitted.token}, r.getTime()
		published, err := publisher.Submit(ctx, bytes.NewReader(data), client.SubmitOptions{IdempotencyKey: submitted.key})
		sent := attempt{start: start, end: r.getTime(), reference: published.Reference, err: err}
		assert.Less(r.network.t, sent.end-sent.start, devnettest.Timeout, "a submission to %s got no reply", submitted.namespace)
		r.runLocked(func() {
			if submitted.attempts = append(submitted.attempts, sent); len(submitted.attempts) == 1 {
				r.record.submissions = append(r.record.submissions, submitted)
			}
		})
		return sent.getStatusCode() != 0 && sent.getStatusCode() != http.StatusServiceUnavailable
	})
}

// listAcknowledged returns the acknowledged submissions that pass filter, which runs with the mutex.
func (r *recorder) listAcknowledged(filter func(*submission) bool) []*submission {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.record.submissions), func(submitted *submission) bool {
		_, isAcknowledged := submitted.findAcknowledgement()
		return !isAcknowledged || !filter(submitted)
	})
}

func hasKey(submitted *submission) bool { return submitted.key != "" }

// repeatSubmission sends a random acknowledged submission again, as a client does that lost the reply.
func (r *recorder) repeatSubmission(ctx context.Context) bool {
	candidates := r.listAcknowledged(hasKey)
	return len(candidates) > 0 && r.sendUntilAnswered(ctx, candidates[r.drawIndex(len(candidates))])
}

// createToken tries a new name in each request, because one that failed may have taken its name.
func (r *recorder) createToken(ctx context.Context) (created api.NewToken, isCreated bool) {
	isCreated = r.repeatUntilDone(ctx, func(publisherIndex int) bool {
		body := strings.NewReader(fmt.Sprintf(`{"name": "customer-%d"}`, r.drawIndex(1<<30)))
		return r.network.ListPublishers()[publisherIndex].GetClient().Call(ctx, http.MethodPost, api.TokensPath, body, &created) == nil
	})
	return created, isCreated
}

// revokeTokens revokes the secrets that belong to name.
func (r *recorder) revokeTokens(ctx context.Context, name string, secrets ...string) bool {
	revocation := attempt{start: r.getTime(), end: math.MaxInt64}
	isRevoked := r.repeatUntilDone(ctx, func(publisherIndex int) bool {
		operator := r.network.ListPublishers()[publisherIndex].GetClient()
		return operator.Call(ctx, http.MethodDelete, api.TokensPath+"/"+name, nil, new(api.TokenList)) == nil
	})
	if isRevoked {
		revocation.end = r.getTime()
	}
	r.runLocked(func() {
		for _, secret := range secrets {
			if _, isKnown := r.record.revocations[secret]; !isKnown {
				r.record.revocations[secret] = revocation
			}
		}
	})
	return isRevoked
}

// cycleToken creates a token, publishes with it, revokes it, and tries it again.
func (r *recorder) cycleToken(ctx context.Context) bool {
	created, isCreated := r.createToken(ctx)
	return isCreated && r.sendUntilAnswered(ctx, r.newSubmission(created.Name, created.Token, true)) &&
		r.revokeTokens(ctx, created.Name, created.Token) && r.sendUntilAnswered(ctx, r.newSubmission(created.Name, created.Token, true))
}

// recordListing records a call of list, which is Client.List or Client.Follow, as it proceeds.
func (r *recorder) recordListing(ctx context.Context, namespace string, list func(visit func(client.Entry) error) error) (index int) {
	r.runLocked(func() {
		index, r.record.listings = len(r.record.listings), append(r.record.listings, listing{namespace: namespace})
	})
	err := list(func(entry client.Entry) error {
		r.runLocked(func() {
			r.record.listings[index].references = append(r.record.listings[index].references, entry.Reference)
		})
		return nil
	})
	if ctx.Err() == nil {
		r.runLocked(func() { r.record.listings[index].err = err })
	}
	return index
}

func (r *recorder) listNamespace(ctx context.Context, reader *client.Client, namespace string) (shown listing) {
	index := r.recordListing(ctx, namespace, func(visit func(client.Entry) error) error {
		_, err := reader.List(ctx, namespace, client.ListOptions{}, visit)
		return err
	})
	r.runLocked(func() { shown = r.record.listings[index] })
	return shown
}

// fetchSubmission returns an error unless reader gets the acknowledged bytes.
func (r *recorder) fetchSubmission(ctx context.Context, reader *client.Client, submitted *submission) error {
	var first attempt
	r.runLocked(func() { first, _ = submitted.findAcknowledgement() })
	digest := sha256.New()
	err := reader.Fetch(ctx, first.reference, digest)
	if err == nil && [32]byte(digest.Sum(nil)) != submitted.digest {
		err = errors.New("the fetched bytes differ from the submitted ones")
	}
	if ctx.Err() == nil {
		r.runLocked(func() { r.record.fetches = append(r.record.fetches, attempt{reference: first.reference, err: err}) })
	}
	return err
}

// readAsNewClient lists namespace and fetches a random acknowledged reference, with only the original network file.
func (r *recorder) readAsNewClient(ctx context.Context, namespace string) bool {
	reader, err := client.Open(r.network.clientFile, client.Options{})
	if !assert.NoError(r.network.t, err) {
		return false
	}
	defer reader.Close()
	candidates := r.listAcknowledged(func(*submission) bool { return true })
	return r.listNamespace(ctx, reader, namespace).err == nil &&
		len(candidates) > 0 && r.fetchSubmission(ctx, reader, candidates[r.drawIndex(len(candidates))]) == nil
}

// startWorkers repeats each operation in its own goroutine. An operation returns whether it has completed.
func (r *recorder) startWorkers(operations map[string]func(context.Context) bool) (stop func()) {
	ctx, cancel := context.WithCancel(r.network.t.Context())
	var workers sync.WaitGroup
	for name, runOperation := range operations {
		r.runLocked(func() { r.completedCounts[name] = 0 })
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(3 * retryDelay) {
				if runOperation(ctx) {
					r.runLocked(func() { r.completedCounts[name]++ })
				}
			}
		})
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	r.network.t.Cleanup(stop)
	return stop
}

// waitForProgress waits until each worker has completed an operation after event.
func (r *recorder) waitForProgress(event string) {
	var earlierCounts map[string]int
	r.runLocked(func() { earlierCounts = maps.Clone(r.completedCounts) })
	for name, earlierCount := range earlierCounts {
		devnettest.WaitUntil(r.network.t, fmt.Sprintf("the worker %q completes an operation after %s", name, event), func() (hasCompleted bool) {
			r.runLocked(func() { hasCompleted = r.completedCounts[name] > earlierCount })
			return hasCompleted
		})
	}
}

// readFinalState records the list of every namespace, and requires the bytes and certificates of every acknowledged reference.
func (r *recorder) readFinalState() {
	t := r.network.t
	reader, err := client.Open(r.network.clientFile, client.Options{})
	require.NoError(t, err)
	defer reader.Close()
	for _, submitted := range r.record.submissions {
		if _, isListed := r.record.finalLists[submitted.namespace]; !isListed {
			shown := r.listNamespace(t.Context(), reader, submitted.namespace)
			require.NoError(t, shown.err)
			r.record.finalLists[submitted.namespace] = shown.references
		}
		if first, isAcknowledged := submitted.findAcknowledgement(); isAcknowledged {
			require.NoError(t, r.fetchSubmission(t.Context(), reader, submitted))
			document, err := reader.GetCertificates(t.Context(), first.reference)
			require.NoError(t, err)
			certification, err := client.VerifyCertificates(r.network.operatorFile, document)
			require.NoError(t, err)
			require.Equal(t, first.reference, certification.Reference)
		}
	}
}
