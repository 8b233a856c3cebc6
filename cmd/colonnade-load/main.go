// Command colonnade-load submits small entries, batches and large entries to a running devnet at fixed rates. It
// follows the namespaces with a client, and fails unless every acknowledged entry is listed once and is read back.
// The entries of a batch must also be listed in their order.
//
//	colonnade devnet --dir DIR --blobs 0 --standby --round-interval 2s
//	go run ./cmd/colonnade-load -manifest DIR/devnet.json -duration 10m
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
)

const (
	// maxOpenCount bounds the open requests of a workload, and so its connections. Later ones start late.
	maxOpenCount = 4000
	// drainTimeout is how long requests and reads may continue after the last is due.
	drainTimeout = 3 * time.Minute
)

// workload is one kind of request.
type workload struct {
	name                   string
	requestsPerSecond      float64
	entryCount, entryBytes int

	mutex        sync.Mutex
	delays       []time.Duration
	failureCount int
}

// submitRequest repeats a request with its key until it is acknowledged.
func (w *workload) submitRequest(ctx context.Context, publisher client.Publisher, records *ledger, dueAt time.Time) error {
	data, key := make([]byte, w.entryCount*w.entryBytes), rand.Text()
	rand.Read(data)
	for {
		var published client.BatchPublication
		var err error
		if w.entryCount == 1 {
			var single client.Publication
			single, err = publisher.Submit(ctx, bytes.NewReader(data), client.SubmitOptions{IdempotencyKey: key})
			published.References = []client.Reference{single.Reference}
		} else {
			var entries []io.Reader
			for entry := range slices.Chunk(data, w.entryBytes) {
				entries = append(entries, bytes.NewReader(entry))
			}
			published, err = publisher.SubmitBatch(ctx, entries, client.BatchOptions{IdempotencyKey: key})
		}
		w.mutex.Lock()
		if err == nil {
			w.delays = append(w.delays, time.Since(dueAt))
		} else if w.failureCount++; w.failureCount <= 3 {
			log.Printf("%s: %v", w.name, err)
		}
		w.mutex.Unlock()
		if refusal, ok := errors.AsType[*client.APIError](err); ctx.Err() != nil || ok && refusal.StatusCode != http.StatusServiceUnavailable {
			return err
		} else if err == nil {
			return records.addAcknowledged(published.References)
		}
		time.Sleep(time.Second)
	}
}

func (w *workload) printResult(elapsed time.Duration) {
	if slices.Sort(w.delays); len(w.delays) > 0 {
		count := len(w.delays)
		rate := float64(count*w.entryCount) / elapsed.Seconds()
		fmt.Printf("%s: %d requests, %.0f entries/s, %.2f MB/s, %d failed attempts; acknowledged after %.2f s (p50), %.2f s (p99), %.2f s (max)\n",
			w.name, count, rate, rate*float64(w.entryBytes)/1e6, w.failureCount, w.delays[count/2].Seconds(), w.delays[count*99/100].Seconds(), w.delays[count-1].Seconds())
	}
}

// newTransport adds a namespace to each request, and keeps all idle connections.
func newTransport(namespace string) http.RoundTripper {
	return namespaceTransport{&http.Transport{MaxIdleConnsPerHost: 1 << 16, ExpectContinueTimeout: time.Second, IdleConnTimeout: 20 * time.Second}, namespace}
}

type namespaceTransport struct {
	*http.Transport
	namespace string
}

func (t namespaceTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.RawQuery = "namespace=" + t.namespace
	return t.Transport.RoundTrip(request)
}

func runLoad(manifestPath string, duration time.Duration, workloads []*workload) error {
	var manifest devnet.Manifest
	text, err := os.ReadFile(manifestPath)
	if err == nil {
		err = json.Unmarshal(text, &manifest)
	}
	if err != nil {
		return err
	}
	token, err := os.ReadFile(manifest.Nodes[0].TokenFile)
	if err != nil {
		return err
	}
	reader, err := client.Open(manifest.NetworkFile, client.Options{})
	if err != nil {
		return err
	}
	defer reader.Close()
	deadline, stop := context.WithTimeout(context.Background(), duration+drainTimeout)
	defer stop()
	ctx, cancel := context.WithCancelCause(deadline)
	defer cancel(nil)
	var requests errgroup.Group
	records, urls, startedAt := newLedger(), manifest.ListPublisherURLs(), time.Now()
	workloads = slices.DeleteFunc(workloads, func(w *workload) bool { return w.requestsPerSecond == 0 })
	for _, w := range workloads {
		namespace := fmt.Sprint(w.name, "-", startedAt.Unix())
		publisher := client.Publisher{URL: urls[0], StandbyURLs: urls[1:], Token: string(token), HTTPClient: &http.Client{Transport: newTransport(namespace)}}
		go func() { cancel(followNamespace(ctx, reader, namespace, records)) }()
		requests.Go(func() error {
			var open errgroup.Group
			open.SetLimit(maxOpenCount)
			for offset := time.Duration(0); offset < duration && ctx.Err() == nil; offset += time.Duration(float64(time.Second) / w.requestsPerSecond) {
				time.Sleep(time.Until(startedAt.Add(offset)))
				open.Go(func() error { return w.submitRequest(ctx, publisher, records, startedAt.Add(offset)) })
			}
			return open.Wait()
		})
	}
	if err := requests.Wait(); err != nil || ctx.Err() != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	elapsed := time.Since(startedAt)
	fmt.Printf("The last acknowledgement came %.1f s after the start.\n", elapsed.Seconds())
	for _, w := range workloads {
		w.printResult(elapsed)
	}
	return records.waitForReads(ctx)
}

func main() {
	single, batch, large := &workload{name: "single", entryCount: 1}, &workload{name: "batch"}, &workload{name: "large", entryCount: 1}
	manifestPath := flag.String("manifest", devnet.ManifestFileName, "path of the devnet's manifest")
	duration := flag.Duration("duration", time.Minute, "time during which requests start")
	flag.Float64Var(&single.requestsPerSecond, "single-rate", 1000, "small requests a second")
	flag.IntVar(&single.entryBytes, "single-bytes", 100, "size of each")
	flag.Float64Var(&batch.requestsPerSecond, "batch-rate", 10, "batches a second")
	flag.IntVar(&batch.entryCount, "batch-entries", 1000, "entries of each")
	flag.IntVar(&batch.entryBytes, "batch-bytes", 100, "size of an entry")
	flag.Float64Var(&large.requestsPerSecond, "large-rate", 0.2, "large requests a second")
	flag.IntVar(&large.entryBytes, "large-bytes", 32*round.RowPayloadBytes+1, "size of each")
	flag.Parse()
	if err := runLoad(*manifestPath, *duration, []*workload{single, batch, large}); err != nil {
		log.Fatal(err)
	}
}
