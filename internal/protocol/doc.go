// Package protocol assembles a node's protocol logic into one state machine.
//
// Package core explains how to drive the machine, and how to write a component. NewMachine shows which
// components call each other, and publisher_path.go how a round passes through a publisher's.
//
// # Layers
//
// The packages have one order. Each imports only lower ones, and handles the notices of lower ones, so it can
// be read without knowing any higher one. From the lowest:
//
//	runtime     health, core, sampling, ratelimit, upload, fetch
//	membership  link, budget, configuration, discovery, keepalive, joining, coverage, overlay
//	chain       election, headers, serving, retention
//	rounds      receipts, rounds, rebuild, backfill, confirmation, audit
//	agreement   sealing, certification, tokens, indexing
//	publisher   backpressure, publishing
//
// A lower package that needs something of a higher one has a function field or an interface, which NewMachine sets.
//
// # Feedback
//
// Some notices also reach a package below their sender. A test in internal/testing/importrules lists each, and fails
// for any other. They close five loops, which belong to the protocol, so a call would only rename them.
//
//   - The publisher is a node too. Its RoundReleased is the input that a member gets from the network, and
//     the checkpoint that results from it allows further rounds.
//   - The voters agree on what the lower layers need: the term and committee that election must respect, and the floor
//     that retention prunes to. CheckpointLearned carries them, and certification produces it in a term, from retained rounds.
//     TermStarted tells overlay whose complaints about hubs count.
//   - Only a live round proves that a node is in touch with the current chain. So discovery ends its
//     recovery by RoundActivated and RoundSealed, and link and serving pace their measurements by the former.
//   - A node's record states its link's rates, and after the loss of a disk only the peers' copy has them. So link
//     raises CapacityChanged for discovery, and handles its DirectoryChanged.
//   - All components share one disk. Whichever finds a failed write or a lost item raises CommitFailed or
//     StoreChanged, as core and the driver do.
package protocol
