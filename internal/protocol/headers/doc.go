// Package headers keeps a node's headers in step with the network's. It learns
// the newest round at the start and by comparing with members, fetches ranges on
// request, stores the headers of rounds that are not active, and detects and
// spreads equivocation.
//
// Members send wire.ChainHead on each connection, about once an interval, and after it has revealed a newer header.
//
// A node keeps the first four headers of a round number, and every one with a certificate or a receipt set. It also keeps one of a higher term
// than all of those, and the parent of a stored header, up to four per term and 16 in all.
package headers
