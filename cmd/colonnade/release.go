package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/release"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
)

func (f *registryFlags) newAnnounceCommand() *cobra.Command {
	var announcement release.Announcement
	var checksumsPath, date string
	var isWithdrawing bool
	command := &cobra.Command{
		Use:   "announce (VERSION --checksums PATH --date DATE | --withdraw) --network PATH",
		Short: "Ask the volunteers to install a release",
		Long: `Sign a version, the checksums of its files and a date into the registry, in place of any earlier
announcement. The status of each node with an older version shows it. Nothing installs itself.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var section []byte
			if isWithdrawing == (len(arguments) > 0) || isWithdrawing != (checksumsPath == "") || isWithdrawing != (date == "") {
				return cli.NewUsageError("give either VERSION, --checksums and --date, or --withdraw")
			}
			if !isWithdrawing {
				announcement.Version = arguments[0]
				if section, err = encodeAnnouncement(announcement, checksumsPath, date); err != nil {
					return err
				}
			}
			return f.editRegistry(command, registrar.Edit{EditSections: func(_ *membership.Registry, sections membership.Sections) error {
				sections[membership.SectionRelease] = section
				return nil
			}})
		},
	}
	command.Flags().StringVar(&checksumsPath, "checksums", "", "Path of the release's SHA256SUMS.")
	command.Flags().StringVar(&date, "date", "", "When every node should run the version: 2030-01-31, which is midnight UTC at its start, or 2030-01-31T18:00:00Z.")
	command.Flags().StringVar(&announcement.URL, "url", "", "Where the volunteers get the files.")
	command.Flags().BoolVar(&isWithdrawing, "withdraw", false, "Remove the announcement.")
	return command
}

func encodeAnnouncement(announcement release.Announcement, checksumsPath, date string) (_ []byte, err error) {
	if announcement.DueAt, err = time.Parse(time.DateOnly, date); err != nil {
		if announcement.DueAt, err = time.Parse(time.RFC3339, date); err != nil {
			return nil, cli.NewUsageError("--date is %q, expected a date such as 2030-01-31 or 2030-01-31T18:00:00Z", date)
		}
	}
	text, err := textfile.ReadFile(checksumsPath)
	if err != nil {
		return nil, err
	}
	if announcement.Files, err = release.ParseChecksums(string(text)); err != nil {
		return nil, fmt.Errorf("%s: %w", checksumsPath, err)
	}
	return announcement.Encode()
}

func newVerifyReleaseCommand() *cobra.Command {
	var networkPath string
	command := &cobra.Command{
		Use:   "verify-release FILE... [--data-dir PATH | --api URL | --network PATH]",
		Short: "Check a download against the release that the cooperative has announced",
		Long: `Compare each file's SHA-256 with the announcement that the registry key has signed. That comes from
your running node, or with --network from the bootstrap nodes. Use the program that is already installed.`,
		Args: cobra.MinimumNArgs(1),
	}
	target := addNodeFlags(command)
	command.Flags().StringVar(&networkPath, "network", "", "path of the network file, to ask the network instead of a node")
	command.RunE = func(command *cobra.Command, paths []string) error {
		announcement, err := readAnnouncement(command, target, networkPath)
		if err != nil {
			return err
		}
		if announcement == nil {
			return errors.New("the cooperative has announced no release, so nothing was verified")
		}
		for _, path := range paths {
			err = errors.Join(err, verifyReleaseFile(command.OutOrStdout(), announcement, path))
		}
		return err
	}
	return command
}

func readAnnouncement(command *cobra.Command, target *nodeFlags, networkPath string) (*release.Announcement, error) {
	if networkPath == "" {
		client, err := target.findClient(command)
		if err != nil {
			return nil, err
		}
		status, err := client.GetNode(command.Context())
		if err != nil {
			return nil, fmt.Errorf("no status from %s; start the node, or give --network: %w", client.URL, err)
		}
		return status.AnnouncedRelease, nil
	}
	opened, err := (&registryFlags{networkPath: networkPath}).openRegistrar(command)
	if err != nil {
		return nil, err
	}
	registry, err := opened.LoadCurrentRegistry(command.Context())
	return release.Read(registry), err
}

func verifyReleaseFile(output io.Writer, announcement *release.Announcement, path string) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	hasher := sha256.New()
	if _, err := io.Copy(hasher, input); err != nil {
		return err
	}
	file, isAnnounced := announcement.FindFile(round.Hash(hasher.Sum(nil)))
	if !isAnnounced {
		return fmt.Errorf("%s has the SHA-256 %x, which no file of version %s has; do not install it", path, hasher.Sum(nil), announcement.Version)
	}
	_, err = fmt.Fprintf(output, "%s is %s of version %s, as the cooperative has signed it.\n", path, file.Name, announcement.Version)
	return err
}
