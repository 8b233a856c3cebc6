package e2e

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

// nginxConfiguration sets only paths and the upstream group.
const nginxConfiguration = `daemon off; master_process off; pid nginx.pid; error_log error.log; events {}
http {
	access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	upstream gateways { server %s; server %s; }
	server { listen %s; location / { proxy_pass http://gateways; } }
}`

func waitForReadiness(t *testing.T, address string) {
	devnettest.WaitUntil(t, address+" is ready", func() bool {
		return api.Client{URL: "http://" + address}.GetJSON(t.Context(), "/readyz", new(any)) == nil
	})
}

func startGateway(t *testing.T, manifest devnet.Manifest, address string, flags ...string) (kill func()) {
	kill = startUntilKilled(t, append([]string{
		"gateway", "--network", manifest.NetworkFile, "--listen-address", address, "--api", strings.Join(manifest.ListPublisherURLs(), ","),
	}, flags...)...)
	waitForReadiness(t, address)
	return kill
}

// startUntilKilled starts a command that must still be running at the kill.
func startUntilKilled(t *testing.T, arguments ...string) (kill func()) {
	var output strings.Builder
	command := exec.Command(executable, arguments...)
	command.Stderr = &output
	require.NoError(t, command.Start())
	kill = sync.OnceFunc(func() {
		assert.NoError(t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
		assert.Equal(t, -1, command.ProcessState.ExitCode(), "%v\n%s", arguments, &output)
	})
	t.Cleanup(kill)
	return kill
}

// postUntilAcknowledged uses data as its own key. It repeats the request only after a temporary failure.
func postUntilAcknowledged(ctx context.Context, t *testing.T, url, token, data string) (published api.Publication) {
	for sleep.For(ctx, 50*time.Millisecond) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/data", strings.NewReader(data))
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {data}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil && response.StatusCode < http.StatusBadGateway {
			assert.True(t, response.StatusCode == http.StatusOK && json.Unmarshal(body, &published) == nil, "%d %s", response.StatusCode, body)
			break
		}
	}
	return published
}

// followEvents reconnects with Last-Event-ID until ctx ends.
func followEvents(ctx context.Context, url string, visit func(readapi.Entry)) {
	for lastID := ""; sleep.For(ctx, 50*time.Millisecond); {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		request.Header.Set("Last-Event-ID", lastID)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		fields := map[string]string{}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if name, value, isField := strings.Cut(lines.Text(), ": "); isField {
				fields[name] = value
			} else if lines.Text() == "" {
				var entry readapi.Entry
				if fields["event"] != "cursor" && json.Unmarshal([]byte(fields["data"]), &entry) == nil {
					visit(entry)
				}
				lastID, fields = cmp.Or(fields["id"], lastID), map[string]string{}
			}
		}
		response.Body.Close()
	}
}

func TestGatewaysBehindNginxLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	manifest, _ := startDevnet(t, t.TempDir(), "--standby", "--members=4", "--full=1", "--scheme=sha256", "--round-interval=1s")
	publishers := manifest.ListPublishers()
	token := requireSuccess(t, "token", "create", "app", "--api", publishers[0].APIURL, "--token-file", publishers[0].TokenFile)
	first, second, front := devnettest.ReserveAddress(t), devnettest.ReserveAddress(t), devnettest.ReserveAddress(t)
	killFirst, killSecond, directory := startGateway(t, manifest, first), startGateway(t, manifest, second), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxConfiguration, first, second, front), 0o600))
	startBackground(t, nginx, "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	waitForReadiness(t, front)
	requireSuccess(t, "status", "--check", "--api", "http://"+front)

	ctx, cancel := context.WithTimeout(t.Context(), 2*devnettest.Timeout)
	var writers, followers sync.WaitGroup
	defer writers.Wait()
	defer followers.Wait()
	defer cancel()
	var mutex sync.Mutex
	var isStopping atomic.Bool
	acknowledged, followed := map[string]string{}, make([][]readapi.Entry, 5)
	for writer := range 16 {
		writers.Go(func() {
			for index := 0; !isStopping.Load() && ctx.Err() == nil; index++ {
				data := fmt.Sprintf("entry %d of writer %d", index, writer)
				published := postUntilAcknowledged(ctx, t, "http://"+front, token, data)
				mutex.Lock()
				acknowledged[data] = published.Reference
				mutex.Unlock()
			}
		})
	}
	for index := range followed {
		url := map[bool]string{true: manifest.Nodes[2].APIURL, false: "http://" + front}[index == 0] // One follows at a member.
		followers.Go(func() {
			followEvents(ctx, url+"/v1/namespaces/app/events?include=data", func(entry readapi.Entry) {
				mutex.Lock()
				defer mutex.Unlock()
				followed[index] = append(followed[index], entry)
			})
		})
	}
	waitUntil := func(description string, condition func() bool) {
		devnettest.WaitUntil(t, description, func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return condition()
		})
	}
	waitForAcknowledgements := func() {
		count := 0
		waitUntil("32 further submissions are acknowledged", func() bool {
			count = cmp.Or(count, len(acknowledged)+32)
			return len(acknowledged) >= count
		})
	}

	waitForAcknowledgements()
	// The publisher dies after a release, so that submissions are in a round and have no reply.
	released := waitForStatus(t, publishers[0]).LatestRound
	devnettest.WaitUntil(t, "the next round is released", func() bool { return waitForStatus(t, publishers[0]).LatestRound > released })
	killFirst()
	killNode(t, publishers[0])
	waitForAcknowledgements()
	startGateway(t, manifest, first)
	killSecond()
	waitForAcknowledgements()
	isStopping.Store(true)
	writers.Wait()

	var page readapi.Page
	require.NoError(t, api.Client{URL: "http://" + front}.GetJSON(ctx, "/v1/namespaces/app/entries?include=data&limit=10000", &page))
	listed := map[string]string{}
	for _, entry := range page.Entries {
		listed[string(entry.Data)] = entry.Reference.String()
	}
	require.Equal(t, acknowledged, listed)
	require.Len(t, page.Entries, len(acknowledged))
	printed := strings.Split(requireSuccess(t, "list", "--include-data", "--namespace=app", "--network", manifest.NetworkFile), "\n")
	require.Len(t, printed, len(page.Entries))
	for index, expected := range page.Entries {
		entry := readapi.Entry{Cursor: expected.Cursor}
		require.NoError(t, json.Unmarshal([]byte(printed[index]), &entry))
		require.Equal(t, expected, entry)
	}
	for index := range followed {
		waitUntil("the follower has every entry", func() bool { return len(followed[index]) >= len(page.Entries) })
	}
	cancel()
	followers.Wait()
	for _, entries := range followed {
		require.Equal(t, page.Entries, entries)
	}
}

func TestTypeScriptExamplePublishesListsAndResumes(t *testing.T) {
	t.Parallel()
	const directory = "../examples/typescript"
	if _, err := os.Stat(filepath.Join(directory, "node_modules")); err != nil {
		t.Skip("the example's packages are not installed; run 'npm install' in examples/typescript")
	}
	manifest, _ := startDevnet(t, t.TempDir(), "--members=1", "--full=1", "--blobs=0", "--scheme=sha256", "--round-interval=500ms")
	publisher, address := manifest.ListPublishers()[0], devnettest.ReserveAddress(t)
	token := requireSuccess(t, "token", "create", "app", "--api", publisher.APIURL, "--token-file", publisher.TokenFile)
	startGateway(t, manifest, address)
	ctx, cancel := context.WithTimeout(t.Context(), 2*devnettest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "npm", "start")
	command.Dir, command.WaitDelay = directory, time.Second
	command.Env = append(os.Environ(), "COLONNADE_URL=http://"+address, "COLONNADE_NAMESPACE=app", "COLONNADE_TOKEN="+token, "npm_config_update_notifier=false")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Published 3 entries. The list and the resumed subscription agree on 3.")
}
