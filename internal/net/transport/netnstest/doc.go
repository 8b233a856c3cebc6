// Package netnstest builds an isolated network for tests from Linux network
// namespaces, with real NAT and traffic shaping. It needs root, iproute2 and
// nftables, and skips the test without them. Nothing has a route to the host.
package netnstest
