// Package devnet runs a whole network on loopback, one process per node. It
// watches and feeds the nodes through their HTTP APIs only, as a user would.
package devnet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

const (
	// ManifestFileName is the file that appears in the directory when all nodes are ready.
	ManifestFileName = "devnet.json"
	pollInterval     = 200 * time.Millisecond
	maxNodeCount     = 2000
	readyTimeout     = 2 * time.Minute
)

// Options configure a devnet.
type Options struct {
	Directory string
	// Layout applies if Directory holds no devnet yet.
	Layout Layout
	// Executable is the absolute path of the colonnade binary.
	Executable string
	// Dissemination, if not empty, overrides every node's configuration.
	Dissemination core.Design
	// RowCount is the number of random rows published in each round.
	RowCount int
	// RoundCount is the number of rounds after which Run returns. 0 means no limit.
	RoundCount int
	// OnRound receives each round's result, in order, and again if it becomes
	// complete at the end of a run. An error ends the run.
	OnRound func(RoundReport) error
	// Progress receives messages for the user, from several goroutines.
	Progress io.Writer
}

// Validate returns an error that names the first flag with an invalid value.
func (o Options) Validate() error {
	layout, config := o.Layout, node.DefaultConfig()
	config.Dissemination = o.Dissemination
	switch {
	case layout.MemberCount < 0 || layout.FullCount < 0 || max(layout.MemberCount, layout.FullCount) > maxNodeCount:
		return fmt.Errorf("--members is %d and --full is %d, expected 0 to %d", layout.MemberCount, layout.FullCount, maxNodeCount)
	case layout.MemberCount+layout.FullCount == 0:
		return errors.New("--members and --full are both 0, expected at least one node besides the publisher")
	case o.RowCount < 0 || o.RowCount > min(layout.MaxRows, round.RowCountLimit):
		return fmt.Errorf("--blobs is %d, expected 0 to %d", o.RowCount, min(layout.MaxRows, round.RowCountLimit))
	case o.RoundCount < 0:
		return fmt.Errorf("--rounds is %d, expected 0 or more", o.RoundCount)
	case layout.Interval <= 0 || layout.Retention <= 0:
		return fmt.Errorf("--round-interval is %s and --retention is %s, expected more than 0", layout.Interval, layout.Retention)
	}
	placeholderKey := make([]byte, ed25519.PublicKeySize)
	_, err := network.New(round.Hash{1}, placeholderKey, placeholderKey, layout.getSettings())
	return cmp.Or(err, config.Validate())
}

// Manifest is the content of devnet.json. Its paths are absolute.
type Manifest struct {
	NetworkFile string `json:"network_file"`
	// Nodes has the publisher first.
	Nodes []Node `json:"nodes"`
}

// ListPublishers returns the publisher and its standby, if there is one.
func (m Manifest) ListPublishers() []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(described Node) bool { return described.Role != node.RolePublisher })
}

// ListPublisherURLs returns the API URLs of ListPublishers.
func (m Manifest) ListPublisherURLs() (urls []string) {
	for _, publisher := range m.ListPublishers() {
		urls = append(urls, publisher.APIURL)
	}
	return urls
}

// Node describes one process of a devnet.
type Node struct {
	Name          string    `json:"name"`
	Role          node.Role `json:"role"`
	APIURL        string    `json:"api_url"`
	TokenFile     string    `json:"token_file"`
	DataDirectory string    `json:"data_dir"`
	PID           int       `json:"pid"`
	// Command starts the node again.
	Command []string `json:"command"`
}

// GetClient returns a client of the node's API.
func (n Node) GetClient() api.Client { return api.Client{URL: n.APIURL, TokenFile: n.TokenFile} }

// IsActivePublisher reports whether the node answers that it holds a term.
func (n Node) IsActivePublisher(ctx context.Context) bool {
	status, err := n.GetClient().GetPublisher(ctx)
	return err == nil && status.State == election.StateActive
}

type supervisor struct {
	Options
	manifest Manifest
	// processes is parallel to manifest.Nodes.
	processes []*process
	// tasks end with the context of run.
	tasks sync.WaitGroup
}

// Run creates or resumes a devnet and runs it until ctx ends or RoundCount
// rounds are over. With a RoundCount, it returns nil only if every node accepted
// all those rounds. The nodes have exited when it returns.
func Run(ctx context.Context, options Options) (err error) {
	s := &supervisor{Options: options}
	s.Directory, err = filepath.Abs(s.Directory)
	if err != nil {
		return err
	}
	lock, err := vfs.LockDirectory(vfs.OS, s.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := vfs.RemoveIfExists(vfs.OS, filepath.Join(s.Directory, ManifestFileName)); err != nil {
		return err
	}
	portLocks := PortLocks{}
	defer portLocks.Release()
	s.manifest, s.Layout, err = Prepare(s.Directory, s.Layout, portLocks)
	if err != nil {
		return err
	}
	runContext, cancel := context.WithCancel(ctx)
	err = s.run(runContext)
	cancel()
	s.tasks.Wait()
	stopProcesses(s.processes)
	switch {
	case ctx.Err() == nil || err == nil:
		return err
	case s.RoundCount > 0:
		return fmt.Errorf("interrupted before %d rounds were accepted", s.RoundCount)
	default:
		return nil
	}
}

// Prepare creates a network in directory unless it has one, and describes its
// nodes without PID and Command. It adds their ports to locks, and returns the
// layout that applies.
func Prepare(directory string, layout Layout, locks PortLocks) (Manifest, Layout, error) {
	existing, err := LoadLayout(directory)
	if existing != nil {
		layout = *existing
	} else if err == nil {
		err = createNetwork(directory, layout, locks)
	}
	manifest := Manifest{NetworkFile: filepath.Join(directory, network.FileName), Nodes: layout.listNodes()}
	for index := 0; err == nil && index < len(manifest.Nodes); index++ {
		described := &manifest.Nodes[index]
		described.DataDirectory = provision.GetDataDirectory(directory, described.Name)
		var config node.Config
		config, err = node.LoadConfig(described.DataDirectory)
		locks.lockConfiguredAddress(config.APIAddress)
		described.APIURL, described.TokenFile = "http://"+config.APIAddress, node.ResolvePath(described.DataDirectory, config.TokenFile)
	}
	return manifest, layout, err
}

func (s *supervisor) getCommand(described Node) []string {
	command := []string{s.Executable, "node", "--data-dir", described.DataDirectory}
	if s.Dissemination != "" {
		command = append(command, "--dissemination", string(s.Dissemination))
	}
	return command
}

// startNodes starts the next nodes of the manifest, until processCount have been started.
func (s *supervisor) startNodes(processCount int) error {
	for len(s.processes) < processCount {
		described := &s.manifest.Nodes[len(s.processes)]
		described.Command = s.getCommand(*described)
		started, err := startProcess(*described)
		if err != nil {
			return err
		}
		s.processes, described.PID = append(s.processes, started), started.command.Process.Pid
	}
	return nil
}

func (s *supervisor) run(ctx context.Context) error {
	fmt.Fprintf(s.Progress, "Starting a publisher, %d full-custody nodes and %d members in %s\n", s.Layout.FullCount, s.Layout.MemberCount, s.Directory)
	if err := s.startNodes(1 + s.Layout.FullCount + s.Layout.MemberCount); err != nil {
		return err
	}
	previousRound, err := s.startPublishing(ctx)
	if err != nil {
		return err
	}
	// The first election needs every member, and the standby must not win it. Without
	// a standby, the nodes keep running after a timeout, and the publisher's status has the cause.
	if err := s.waitForElection(ctx); err != nil && s.Layout.HasStandby {
		return err
	}
	if err := s.startNodes(len(s.manifest.Nodes)); err != nil {
		return err
	}
	for index := range s.manifest.Nodes {
		if _, err := s.waitForStatus(ctx, index, s.isReady); err != nil {
			return err
		}
	}
	if err := writeJSONFile(filepath.Join(s.Directory, ManifestFileName), s.manifest); err != nil {
		return err
	}
	s.printInstructions()
	for _, started := range s.processes {
		s.tasks.Go(func() {
			select {
			case <-started.exited:
				fmt.Fprintln(s.Progress, started.describeExit())
			case <-ctx.Done():
			}
		})
	}
	return s.watchRounds(ctx, previousRound+1)
}

// startPublishing starts to submit random rows as soon as the publisher answers,
// which is before its first release, and returns its latest round until then.
func (s *supervisor) startPublishing(ctx context.Context) (round.Number, error) {
	status, err := s.waitForStatus(ctx, 0, func(node.Status) bool { return true })
	if err != nil {
		return 0, err
	}
	token, err := api.ReadToken(s.manifest.Nodes[0].TokenFile)
	if urls := s.manifest.ListPublisherURLs(); err == nil && s.RowCount > 0 {
		s.tasks.Go(func() { s.publishRandomRows(ctx, client.Publisher{URL: urls[0], StandbyURLs: urls[1:], Token: token}) })
	}
	return status.LatestRound, err
}

// isReady reports whether a node knows the newest round, its columns and every other node.
func (s *supervisor) isReady(status node.Status) bool {
	return status.IsCaughtUp && status.AdvertisedColumns != nil && status.DirectoryRecordCount >= len(s.manifest.Nodes)
}

// waitForStatus polls a starting node until its status satisfies condition.
func (s *supervisor) waitForStatus(ctx context.Context, index int, condition func(node.Status) bool) (node.Status, error) {
	described := s.manifest.Nodes[index]
	for deadline := time.Now().Add(readyTimeout); ; {
		status, err := described.GetClient().GetNode(ctx)
		if exited := slices.IndexFunc(s.processes, (*process).hasExited); exited >= 0 {
			return status, errors.New(s.processes[exited].describeExit())
		}
		if err == nil && condition(status) {
			return status, nil
		}
		if time.Now().After(deadline) {
			return status, errors.Join(fmt.Errorf("%s is not ready after %s; log: %s", described.Name, readyTimeout, s.processes[index].logPath), err)
		}
		if err := sleep(ctx, pollInterval/4); err != nil {
			return status, err
		}
	}
}

func (s *supervisor) printInstructions() {
	publisher, last := s.manifest.Nodes[0], s.manifest.Nodes[len(s.manifest.Nodes)-1]
	fmt.Fprintf(s.Progress, `All nodes are ready (%s, a round every %s). Ctrl-C stops them. In another terminal:
  colonnade publish FILE --api %s --token-file %s
  colonnade fetch REFERENCE --network %s --output FILE
  colonnade status --api %s
`, s.Layout.Scheme, s.Layout.Interval, strings.Join(s.manifest.ListPublisherURLs(), ","), publisher.TokenFile, s.manifest.NetworkFile, last.APIURL)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
