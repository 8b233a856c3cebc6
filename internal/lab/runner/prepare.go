package runner

import (
	"context"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/node/api"
)

const (
	// SharePattern matches the names of the hosts' shares of a history.
	SharePattern = "share-*.jsonl.gz"
	// markerFileName is written last, and names the run that a directory is prepared for.
	markerFileName = "prepared"
	// diskConcurrency overlaps the fsyncs of different nodes.
	diskConcurrency = 32
	// operatorTokenBytes encode to the 26 characters of a generated token.
	operatorTokenBytes = 16
)

// openShare decides whether the run is resumed, and starts a new share file.
func (r *run) openShare() (path string, err error) {
	r.source, err = workload.NewSource(workload.Settings{Seed: r.plan.Seed, Scheme: r.plan.Scheme, CacheDirectory: r.CacheDirectory})
	if err == nil {
		err = errors.Join(os.MkdirAll(r.Directory, 0o755), os.MkdirAll(r.ShareDirectory, 0o755))
	}
	if err != nil {
		return "", err
	}
	marker, err := os.ReadFile(filepath.Join(r.Directory, markerFileName))
	r.isResumed = err == nil && string(marker) == r.describeRun()
	if _, err := os.Stat(r.getNetworkDirectory()); !r.isResumed && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s holds another run; delete it or choose another directory", r.Directory)
	}
	for part := 1; ; part++ {
		path = filepath.Join(r.ShareDirectory, fmt.Sprintf("share-%d-%d.jsonl.gz", r.cluster.HostIndex, part))
		if _, err := os.Stat(path); err != nil {
			break
		} else if !r.isResumed {
			return "", fmt.Errorf("%s is from another run; delete it or choose another directory", path)
		}
	}
	r.writer, err = history.Create(path)
	if err != nil {
		return "", err
	}
	recorded := history.New(r.plan, history.ModeProcesses, r.source.Codec.ProofBytes(), len(r.cluster.Hosts))
	for index := range recorded.Nodes {
		recorded.Nodes[index].Host, _ = r.cluster.locateNode(index)
	}
	r.description = recorded.Run
	r.writer.Write(history.Record{Run: &recorded.Run})
	if r.cluster.HostIndex == 0 && !r.isResumed {
		for index := range recorded.Nodes {
			r.writer.Write(history.Record{Node: &recorded.Nodes[index]})
		}
		for index := range recorded.SkippedEvents {
			r.writer.Write(history.Record{SkippedEvent: &recorded.SkippedEvents[index]})
		}
	}
	return path, nil
}

func (r *run) describeRun() string {
	return fmt.Sprintf("%s, seed %d, %d nodes, host %d of %d, start %d\n",
		r.plan.Name, r.plan.Seed, len(r.plan.Nodes), r.cluster.HostIndex, len(r.cluster.Hosts), r.cluster.StartAt.UnixNano())
}

func (r *run) getNetworkDirectory() string { return filepath.Join(r.Directory, "network") }

func (r *run) getNetworkPath() string {
	return filepath.Join(r.getNetworkDirectory(), network.FileName)
}

// prepare writes the network's files and this host's data directories, and
// fills the encoding cache.
func (r *run) prepare(ctx context.Context) (err error) {
	var flooders []identity.NodeID
	for index := range r.plan.Nodes {
		if planned := &r.plan.Nodes[index]; planned.Behavior == scenario.BehaviorFlood {
			flooders = append(flooders, planned.ID)
		}
	}
	for index := range r.plan.Nodes {
		r.nodeIndexes[r.plan.Nodes[index].ID] = index
		if r.cluster.isLocal(index) {
			r.nodes = append(r.nodes, r.newNode(&r.plan.Nodes[index], flooders))
		}
	}
	if r.ProfiledNode != "" && !slices.ContainsFunc(r.plan.Nodes, func(n scenario.Node) bool { return n.Name == r.ProfiledNode }) {
		return fmt.Errorf("no node is named %q; names are like %q", r.ProfiledNode, r.plan.Nodes[len(r.plan.Nodes)-1].Name)
	}
	if !r.isResumed {
		if err := errors.Join(r.writeNetwork(), r.createCredentials()); err != nil {
			return err
		}
	}
	r.networkFile, err = network.Load(r.getNetworkPath())
	if err != nil {
		return err
	}
	if err := r.preloadRounds(ctx); err != nil {
		return fmt.Errorf("preload rounds: %w", err)
	}
	if err := r.encodeLiveRounds(ctx); err != nil {
		return err
	}
	if r.Cluster == nil {
		return nil
	}
	// A host of a cluster may really lose power.
	if err := syncTree(vfs.OS, r.Directory); err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS, filepath.Join(r.Directory, markerFileName), []byte(r.describeRun()))
}

// syncTree makes the files under directory durable. Unlike sync(2), it does not
// wait for the writes of other programs.
func syncTree(fileSystem vfs.FS, directory string) error {
	var group errgroup.Group
	group.SetLimit(diskConcurrency)
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return err
		}
		group.Go(func() error {
			if entry.IsDir() {
				return fileSystem.SyncDirectory(filepath.Join(directory, path))
			}
			file, err := fileSystem.OpenFile(filepath.Join(directory, path), os.O_RDONLY)
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
		return nil
	})
	return errors.Join(err, group.Wait(), fileSystem.SyncDirectory(filepath.Dir(filepath.Clean(directory))))
}

func (r *run) writeNetwork() error {
	provisioned, file := *r.plan.Network, *r.plan.Network.File
	provisioned.File = &file
	for _, index := range r.plan.ListBootstrapNodes() {
		candidate := &r.plan.Nodes[index]
		address := transport.FormatAddress(r.getPublicAddress(candidate.Index, 0))
		if err := file.SetBootstrapNode(network.BootstrapNode{PublicKey: identity.GetPublicKey(candidate.Key), Addresses: []string{address}}); err != nil {
			return err
		}
	}
	if err := provisioned.Write(r.getNetworkDirectory()); err != nil || !r.IsDirectoryPreloaded {
		return err
	}
	provisioned.Nodes = slices.Clone(provisioned.Nodes)
	for index, planned := range r.plan.Nodes {
		if !planned.IsAbsent {
			provisioned.Nodes[index].Addresses = []string{transport.FormatAddress(r.getPublicAddress(index, 0))}
		}
	}
	records, err := provisioned.SignRecords()
	if err != nil {
		return err
	}
	return file.WritePreloadedRecords(records)
}

// createCredentials writes each node's key, and gives the publishers on all hosts the same operator's token.
func (r *run) createCredentials() error {
	seed := r.plan.DeriveSeed("operator token", 0)
	operatorToken := base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(seed[:operatorTokenBytes])
	var group errgroup.Group
	group.SetLimit(diskConcurrency)
	for _, node := range r.nodes {
		group.Go(func() error {
			if err := identity.Create(node.spec.DataDirectory, r.plan.Network.File.NetworkID, node.Key); err != nil || node.publisher == nil {
				return err
			}
			return api.WriteToken(node.api.TokenPath, operatorToken)
		})
	}
	return group.Wait()
}

// encodeLiveRounds fills the cache on the publisher's host.
func (r *run) encodeLiveRounds(ctx context.Context) error {
	if !r.hasPublisher() || r.plan.Scheme != "kzg" || r.CacheDirectory == "" {
		return nil
	}
	startedAt := time.Now()
	var group errgroup.Group
	// A round with few rows does not use every core by itself.
	group.SetLimit(1 + r.host.CoreCount/r.plan.RowCount)
	for _, planned := range r.plan.Rounds {
		for variant := range planned.CountVariants() {
			group.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				_, err := r.source.EncodePayload(r.source.PredictPayload(planned, variant))
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.printProgress("encoded %d rounds in %.1f s (cache: %s)", len(r.plan.Rounds), time.Since(startedAt).Seconds(), r.CacheDirectory)
	return nil
}
