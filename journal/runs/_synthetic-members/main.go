// Command synthetic runs 50,000 synthetic members: alone for a client (-mode client), or added to a running devnet (-mode member).
package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

type owner struct{}

func (owner) Errorf(format string, args ...any) { log.Printf(format, args...) }
func (owner) FailNow()                          { os.Exit(1) }
func (owner) Cleanup(func())                    {}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	mode, directory := flag.String("mode", "client", ""), flag.String("dir", "", "")
	count, downPercent := flag.Int("members", 50_000, ""), flag.Int("down", 10, "")
	flag.BoolVar(&readertest.HasHomeLink, "home-link", false, "")
	flag.Parse()
	options := provision.Options{Seed: provision.NewSeed(7), HasRandomIdentities: true, Settings: network.Settings{Scheme: "sha256"}}
	for index := range *count {
		node := provision.NodeOptions{Addresses: []string{readertest.GetAddress(index, 9000)}, UplinkBitsPerSecond: 25e6, HasTypicalRates: true}
		if *mode == "client" {
			if node.IsPublisher = index == 0; index <= 40 {
				node.GroupCount = 128
			}
		}
		options.Nodes = append(options.Nodes, node)
	}
	provisioned := must(provision.Generate(options))
	if *mode == "member" {
		provisioned.File = must(network.Load(filepath.Join(*directory, network.FileName)))
	}
	s := readertest.NewSynthetic(owner{}, provisioned)
	s.IsDown = func(index int) bool { return index > 0 && index%100 >= 100-*downPercent }
	s.Prepare = func(*readertest.Node) {}
	if *mode == "member" {
		joinDevnet(s, *directory)
	} else {
		serveClients(s, *directory)
	}
	go s.Serve()
	for range time.Tick(200 * time.Millisecond) {
		_ = os.WriteFile(filepath.Join(*directory, "counters.new"), fmt.Appendln(nil, s.MembershipBytes.Load(), s.StartedCount.Load()), 0o600)
		_ = os.Rename(filepath.Join(*directory, "counters.new"), filepath.Join(*directory, "counters"))
	}
}

// serveClients releases 8 rounds, of which the checkpoint counts all.
func serveClients(s *readertest.Synthetic, directory string) {
	must(0, s.Write(directory))
	var ids []round.ID
	var parent round.ID
	var headers []*round.Header
	payload := make([]byte, 1_000_000)
	for range 8 {
		header := s.ReleaseFields(round.HeaderFields{Parent: parent, Term: s.GetFirstTerm(), ReleasedAt: time.Now(), DataBytes: len(payload)}, payload)
		parent, ids, headers = header.ID, append(ids, header.ID), append(headers, header)
	}
	proof := s.SignProof(ids...)
	s.Prepare = func(node *readertest.Node) { node.Proof.Store(proof); node.IsVoteIntact.Store(true) }
	s.Intercept = func(int, func(wire.Control), wire.Message) bool { return false }
	reference := round.Reference{Round: ids[2], Length: int64(len(payload)), Digest: sha256.Sum256(payload)}
	must(0, os.WriteFile(filepath.Join(directory, "reference"), []byte(reference.String()), 0o600))
}

// joinDevnet registers the synthetic members, and has node 0 supply their records and 50,000 address changes a day.
func joinDevnet(s *readertest.Synthetic, directory string) {
	previous := must(s.File.ReadRegistry())
	key := must(loadKey(directory))
	members := slices.Concat(previous.ListMembers(), s.Registry.ListMembers())
	s.Registry = must(membership.SignSeatedRegistry(key, s.File.NetworkID, previous.GetHead().Version+1, members, previous.GetCommittee().Seats, previous))
	var changed []*membership.Record
	s.Intercept = func(index int, send func(wire.Control), message wire.Message) bool {
		switch message := message.(type) {
		case *wire.DirectorySummary:
			if !message.IsFirst && !message.ExpectsReply {
				break
			}
			reply := &wire.DirectorySummary{RegistryHead: s.Registry.GetHead().Encode(), Digest: message.Digest, RecordCount: uint32(len(s.Records)), IsFirst: message.IsFirst,
				ConfigurationVersion: message.ConfigurationVersion, ConfigurationHash: message.ConfigurationHash}
			s.Mutex.Lock()
			if message.IsFirst {
				reply.SenderRecord = s.Records[index].Encode()
			}
			if int(message.RecordCount) < len(s.Records) {
				reply.Digest = rand.Uint64()
			} else if !message.IsFirst {
				reply.Digest, reply.HasAllChanges = rand.Uint64(), true
				for _, record := range changed[max(0, len(changed)-20):] {
					reply.ChangedBuckets, reply.ChangedFingerprints = append(reply.ChangedBuckets, record.NodeID[0]), append(reply.ChangedFingerprints, record.GetFingerprint())
				}
			}
			s.Mutex.Unlock()
			send(reply)
		case *wire.BucketsRequest:
			send(&wire.BucketsReply{RequestId: message.RequestId, Digests: slices.Repeat([]uint64{1}, wire.BucketCount)})
		case *wire.Ping, *wire.RegistryRequest, *wire.RecordsRequest:
			return false
		}
		return true
	}
	target := s.File.Bootstrap[0]
	go s.RunNode(0, must(transport.ListenUDP("127.0.0.1:0")), func(endpoint *transport.Transport) {
		go func() {
			for step := 0; ; step++ {
				endpoint.Perform(core.Dial{Peer: target.GetNodeID(), PublicKey: target.PublicKey, Addresses: target.Addresses})
				time.Sleep(24 * time.Hour / 50_000)
				if step < 20 {
					endpoint.Perform(core.Send{Peer: target.GetNodeID(), Message: &wire.DirectorySummary{RegistryHead: s.Registry.GetHead().Encode(), Digest: rand.Uint64(),
						RecordCount: uint32(len(s.Records)), IsFirst: true, ConfigurationVersion: s.File.GetConfigurationVersion(), ConfigurationHash: s.File.GetShortConfigurationHash()}})
				}
				index := 1 + rand.IntN(len(s.Records)-1)
				record := s.Nodes[index].NewRecord()
				record.Sequence, record.Addresses = s.Records[index].Sequence+1, []string{record.Addresses[0], readertest.GetAddress(index, 10000+step%50000)}
				record = must(record.Sign(s.File.NetworkID, s.Nodes[index].PrivateKey, nil))
				s.Mutex.Lock()
				s.Records[index], changed = record, append(changed, record)
				s.Mutex.Unlock()
			}
		}()
	})
}

func loadKey(directory string) (ed25519.PrivateKey, error) {
	return identity.ReadKeyFile(filepath.Join(directory, network.RegistryKeyFileName))
}
