package health

// Problems of the connection to the network.
var (
	NoPeers = Kind{"no_peers", SeverityCritical,
		"Check the Internet connection, that outgoing UDP is allowed, and that the network file is current."}
	NetworkMismatch = Kind{"network_mismatch", SeverityCritical,
		"Get the cooperative's network file, and run 'colonnade init' with it on a new data directory that holds only identity.key."}
	ConfigurationConflict = Kind{"configuration_conflict", SeverityWarning,
		"Tell the cooperative, because a key rotation or another update may have been lost. Put its updates.bin beside this node's network file, as \"Conflicting updates\" in docs/procedures.md describes."}
	VersionMismatch = Kind{"version_mismatch", SeverityCritical,
		"Install the release that the cooperative runs. CHANGELOG.md says which releases can be mixed."}
	AddressFamily = Kind{"address_family", SeverityWarning,
		"Give this host both IPv4 and IPv6, and keep the wildcard in listen_address."}
	Unreachable = Kind{"unreachable", SeverityWarning,
		"Open the UDP port of listen_address in the firewall and forward it on the router, or set port_mapping = true."}
	AddressChanged = Kind{"address_changed", SeverityWarning,
		"Leave the node running. It announces the new address by itself."}
	DuplicateIdentity = Kind{"duplicate_identity", SeverityWarning,
		"Stop one of the two nodes. To run both, give one a new identity with 'colonnade init' on an empty data directory."}
	ClockOffset = Kind{"clock_offset", SeverityWarning,
		"Turn on time synchronization. If it is on, the publisher's clock is wrong."}
)

// Problems of membership.
var (
	NotRegistered = Kind{"not_registered", SeverityWarning,
		"Send the node ID to the cooperative, which adds it with 'colonnade registry add'."}
	ConsentMissing = Kind{"consent_missing", SeverityWarning,
		"Ask the cooperative to run 'colonnade registry consent' for this node."}
	MembersDown = Kind{"members_down", SeverityWarning,
		"Keep this node running and tell the cooperative. 'colonnade audit' names the members."}
	QuorumAtRisk = Kind{"quorum_at_risk", SeverityWarning,
		"The cooperative must bring the voters back, or remove those that are gone from the registry while a quorum remains."}
	AwaitingVoteReports = Kind{"awaiting_vote_reports", SeverityWarning,
		"The cooperative must start the voters that are down, or name those that are gone for good in 'colonnade network update --replace-committee'."}
)

// Problems of the disk.
var (
	StoreFailure = Kind{"store_failure", SeverityCritical,
		"Free space or check the disk. The node resumes by itself."}
	DiskDamage = Kind{"disk_damage", SeverityWarning,
		"Check the disk's SMART status and the system log, and replace the disk if the count rises."}
	DiskLow = Kind{"disk_low", SeverityWarning,
		"Free space, or lower group_count."}
)

// Problems of the owner's budgets.
var (
	TrafficLimited = Kind{"traffic_limited", SeverityInfo,
		"Leave the node running, or raise traffic_budget."}
	TrafficOverBudget = Kind{"traffic_over_budget", SeverityWarning,
		"Raise traffic_budget, or lower group_count. If your provider will cut or slow the link, tell the cooperative first."}
	DiskOverBudget = Kind{"disk_over_budget", SeverityWarning,
		"Raise disk_budget, or lower group_count, which takes a retention window. If you cannot keep this node, tell the cooperative first."}
	OfferOverBudget = Kind{"offer_over_budget", SeverityWarning,
		"Lower group_count or raise the budget, and restart the node."}
)

// Problems of progress.
var (
	CatchingUp = Kind{"catching_up", SeverityCritical,
		"Leave the node running. If this lasts, check the link, and ask the cooperative whether most members are up."}
	RoundsNotAccepted = Kind{"rounds_not_accepted", SeverityCritical,
		"Check for other traffic on the link. If 'colonnade sample' also fails from another network, tell the cooperative."}
	RoundsNotSealed = Kind{"rounds_not_sealed", SeverityWarning,
		"Keep this node running and tell the cooperative. The publisher's status names the missing signers."}
	RoundsGivenUp = Kind{"rounds_given_up", SeverityInfo,
		"Nothing is needed. Such a round was never acknowledged, so its data is submitted again."}
	DataLost = Kind{"data_lost", SeverityCritical,
		"Run 'colonnade audit --all-rounds' and start the members that are down. If that recovers nothing, the data must be published again."}
	Backfilling = Kind{"backfilling", SeverityInfo,
		"Leave the node running."}
)

// Problems of the publisher.
var (
	NoNewRounds = Kind{"no_new_rounds", SeverityWarning,
		"Ask the cooperative whether the publisher is running, or is delaying rounds. This node still serves the columns that it stores."}
	RoundsDelayed = Kind{"rounds_delayed", SeverityWarning,
		"Start any members that are down. If this lasts, raise the interval with 'colonnade network update --round-interval', or give the members more CPU time."}
	Equivocation = Kind{"equivocation", SeverityWarning,
		"Tell the cooperative: the publisher key may be in use twice."}
	RoundsSuperseded = Kind{"rounds_superseded", SeverityCritical,
		"Send this message to the cooperative, whose customers must publish those entries again. A restart of the node then ends the report."}
	WrongFloor = Kind{"wrong_floor", SeverityWarning,
		"Keep this node running and tell the cooperative: keys or most voters may be compromised."}
	NotAcknowledging = Kind{"not_acknowledging", SeverityCritical,
		"Run 'colonnade audit'. Start, repair or upgrade the members that do not sign, and 'colonnade registry remove' those that have left."}
	TokenImportUnconfirmed = Kind{"token_import_unconfirmed", SeverityCritical,
		"Start the node that led or has the round, if the message names one. Otherwise, or if that is gone, check 'colonnade token list' and run 'colonnade token confirm' at this publisher."}
	TokenFileRefused = Kind{"token_file_refused", SeverityCritical,
		"Make the token file writable, or run 'colonnade network update --reset-operator-token'."}
	TokenLogMissing = Kind{"token_log_missing", SeverityCritical,
		"Start a former voter or publisher with its disk. If none is left, run 'colonnade network update --rotate-publisher-key --discard-tokens'."}
	PublisherKeyRevoked = Kind{"publisher_key_revoked", SeverityCritical,
		"Copy the new publisher.key over that file. The node loads it without a restart."}
	TooFewMembers = Kind{"too_few_members", SeverityCritical,
		"Start more committee members. If they are gone for good, replace the committee with 'colonnade network update'."}
)
