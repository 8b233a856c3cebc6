// Package rebuild recovers the columns of a stored round that no node serves.
//
// A node that stores 64 columns of a round rebuilds the others by itself. When
// no such node responds, the work is split by stripe: a few custodians of each
// missing column ask the members that rendezvous hashing names for the stripes,
// each of which gathers 64 chunks of its one stripe and rebuilds the rest. The
// remaining custodians then download the column from the first ones.
//
// Ordinary members start if no full-custody node delivers within two thirds of an interval. For a new round without a
// responsive hub, they start after 1.5 times its usual duration. A rebuilder downloads about 1 MB for a stripe, and
// starts at most eight stripes in an interval. If it is slow, its substitutes are asked in turn, first those that
// answer a ping.
//
// A waiting node also asks its peers which columns they have, and retries as soon as those reach 64. It downloads them
// and rebuilds alone after an interval, or at once if it lacks only samples without a reachable custodian.
package rebuild
