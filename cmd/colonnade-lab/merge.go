package main

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/runner"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// hostPartition is a real partition, which the hosts could not record.
type hostPartition struct {
	hosts      []int
	start, end history.Time
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge SHARE_FILE_OR_DIR...",
		Short: "Merge the hosts' shares of a history, check it and report",
		Args:  cobra.MinimumNArgs(1),
	}
	var partitionTexts []string
	outputs := addOutputFlags(command)
	command.Flags().StringArrayVar(&partitionTexts, "partition", nil, "declare that hosts were cut off from the others, as `HOSTS/START/END`, such as 3,4/1767225600/1767225630")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var partitions []hostPartition
		for _, text := range partitionTexts {
			partition, err := parsePartition(text)
			if err != nil {
				return cli.NewUsageError("--partition %q: %w", text, err)
			}
			partitions = append(partitions, partition)
		}
		paths, err := findShares(arguments)
		if err != nil {
			return err
		}
		return mergeShares(command, outputs, paths, partitions)
	}
	return command
}

func parsePartition(text string) (partition hostPartition, err error) {
	parts := strings.Split(text, "/")
	if len(parts) != 3 {
		return partition, fmt.Errorf("has %d parts, expected HOSTS/START/END", len(parts))
	}
	for field := range strings.SplitSeq(parts[0], ",") {
		host, err := strconv.Atoi(field)
		if err != nil {
			return partition, fmt.Errorf("host index %q is not an integer", field)
		}
		partition.hosts = append(partition.hosts, host)
	}
	for index, target := range []*history.Time{&partition.start, &partition.end} {
		parsed, err := parseTime(parts[index+1])
		if err != nil {
			return partition, err
		}
		*target = history.NewTime(parsed)
	}
	return partition, nil
}

// findShares returns the given files, and the shares under the given directories.
func findShares(roots []string) (paths []string, err error) {
	for _, root := range roots {
		err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			isShare, err := filepath.Match(runner.SharePattern, entry.Name())
			if isShare || path == root {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}

func mergeShares(command *cobra.Command, outputs *outputFlags, paths []string, partitions []hostPartition) error {
	var shares []*history.History
	for _, path := range paths {
		share, err := history.LoadShare(path)
		if err != nil {
			return err
		}
		shares = append(shares, share)
	}
	merged, err := history.Merge(shares)
	if err != nil {
		return err
	}
	for index, partition := range partitions {
		// The sides of a scenario's partitions are at most the node count.
		merged.AddHostFault(partition.hosts, history.Fault{At: partition.start, End: partition.start, Action: scenario.ActionPartition, Side: len(merged.Nodes) + index + 1})
		merged.AddHostFault(partition.hosts, history.Fault{At: partition.end, End: partition.end, Action: scenario.ActionHeal})
	}
	merged.Sort()
	return outputs.checkHistory(command, merged)
}
