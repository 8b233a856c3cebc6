package health

// Problems that make traffic take a relay, which has only a fraction of a third node's uplink.
var (
	AddressBlocked = Kind{"address_blocked", SeverityWarning,
		"Open and forward that UDP port to the one of listen_address, or correct announce_addresses."}
	HubRelayed = Kind{"hub_relayed", SeverityWarning,
		"Open and forward the UDP port of this publisher or of those nodes. If they share a router, let them reach each other's LAN address."}
)

// diagnosePaths reports a silent fallback to relays.
func (s Observations) diagnosePaths() (problems []Problem) {
	// AddressChanged names the cause of a blocked address that is out of date.
	if s.BlockedAddress.IsValid() && !s.AddressChange.IsConfigured {
		problems = append(problems, AddressBlocked.NewProblem(
			"Test packets to %s, from announce_addresses, do not arrive, so others need a relay to reach this node.", s.BlockedAddress))
	}
	if len(s.Publisher.RelayedHubs) > 0 {
		problems = append(problems, HubRelayed.NewProblem(
			"This publisher reaches these full-custody nodes only through a relay, which delays rounds: %s.", formatList("%.12s", s.Publisher.RelayedHubs)))
	}
	return problems
}
