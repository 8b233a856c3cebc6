// Package model has only tests: an exhaustive search of elections, committee changes,
// key rotations and checkpoints, on the quorum sizes and checkpoint rules of the product.
//
// Each term is a process of its own, which covers publishers that restart with any
// disk. Every term retries one submission that spans two rounds. A faulty voter signs
// and grants everything and reports nothing, which covers lies and undetected rollbacks.
// An honest voter that loses its disk, or finds a restored one, is recovering: it reports
// nothing, and signs nothing until an election includes it.
//
// A quorum acts in one step. That loses no outcome: an honest voter's signature in a
// term precedes its grant of any higher one, so late signatures can be moved forward.
// A minority's signatures only add reports, so an election may learn anything newer.
//
// A second search has honest voters and a hostile holder of the publisher key, who sends any
// claim, proposal and existing proof to any single voter. One voter may lose its disk meanwhile.
package model
