package wire

// CapabilityIPv4Relay is set by a relay that has a public IPv4 address, and forwards
// packets from there to members that are connected over IPv6.
const CapabilityIPv4Relay Capabilities = 1 << 7
