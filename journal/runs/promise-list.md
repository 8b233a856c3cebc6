# The promises, and what asserts each

A model that wrote none of the product compiled this list from the brief, the manual and the changelog of release 0.6.0. It condenses the list of a6211bf and keeps its IDs; a **bold** ID is new or changed since then. The manual has the exact conditions.

| Check | Meaning |
|---|---|
| record | A rule of [the record check](seventh-promise-check.md) on real processes, with this ID unless another is named |
| lab | A rule of the lab's checker, in every simulation and sweep |
| `Name` | The Go test `TestName`. Tests were matched by their names, and most were not read. |
| not asserted | No check was found. After a semicolon, this applies only to the part that it names. |

## The brief's promises

| ID | Promise | Check |
|---|---|---|
| **ACC-1** | `accepted` needs verified samples, fsynced custody, the seal and a quorum's receipts for 64 columns. It is final, and survives power loss. | record (finality, kills); lab (the rest) |
| ACC-2 | The 8 samples lie outside custody, are unpredictable, and are never replaced. | record; `DrawDependsOnKeyAndHeaderOnly` |
| ACC-3, 4 | No timeout replaces the seal, which needs most custodians of 64 columns. A minority accepts nothing. | record; lab |
| ACC-5, 7 | A healthy node samples and accepts every round, missed ones included, within the liveness limit. | record (after the faults); lab |
| ACC-6 | An unsampled round becomes `unavailable`, and is accepted when the data appears. | `WithheldRoundIsUnavailableUntilTheDataAppears` |
| ACC-8 | After reporting equivocation a node accepts neither header, and never mixes variants. | lab; `EquivocationIsReportedOnlyOnceARestartCannotForgetIt` |
| ACC-9 | The documented sampling probabilities hold. | `AcceptanceRatesOfAFixedSetOfColumns`; the odds of a hostile committee are computed, not asserted |
| SERVE-1 | Every served column matches its signed header, also after disk damage. | record (HTTP, with c-kzg); lab (peers) |
| SERVE-2, 4 | An advertised column is served or `backfilling`. A final refusal needs proof. | record; lab |
| SERVE-3 | Within the limits, load causes no refusal or timeout. | record; `ManyReadersShareBoundedMemoryAndNoneIsRefused` |
| SERVE-5 | `backfilling` never names an intact column, and ends by itself. | record (its end); lab |
| SERVE-6 | Only a peer beyond the documented limits is throttled or banned. | `OnlyRequestsAboveTheLimitAreThrottled` |
| CUST-1 | Columns follow PeerDAS's `get_custody_groups`. | record; lab |
| CUST-2, 6, 7 | The advertised set never shrinks, except provisionally after a restore. A confirmed rise survives a restore. | record; lab |
| CUST-3 | A restart downloads nothing that is stored. | lab, but only to within twice what the node lacked |
| CUST-4, 5 | A fall takes one window. A rise is refused if the disk cannot hold it. | `FallNeedsAWindowOfTimeAndOfLiveRounds`, `RiseThatTheDiskCannotHold` |
| **CUST-8** | `missing_column_count` 0 means complete, including headers, seals and certificates. | `OldSealsAndCertificatesAreCountedAndArriveInBatches` |
| **CONSENT-1** | A node advertises more than its stake requires only with the registry's consent. | record; `OfferIsAdvertisedOnlyWithConsent` |
| **CONSENT-2** | Peers ignore the excess in a record. No consent falls below an advertised count. | `RecordCountsUpToItsConsentAndNeverShrinks`, `ConsentNeverFallsBelowUsedCustody` |
| REBUILD-1, 2 | A full-custody node gathers 64 columns, and all 128 reach their custodians within 24 s. | record; lab |
| REBUILD-3 | Without a full-custody node, members rebuild. | lab; `MembersRebuildForThemselvesIfNoRebuilderAnswers` |
| RECOVER-1 | A new client with the network file gets the data from any half of the custodians. | record; lab |
| RECOVER-2 | Every live custodian has its columns one round after the first acceptance. | lab |
| RECOVER-4 | `unknown` needs a contradicting header. | record |
| RECOVER-5 | Concurrent reads buffer about 40 MB, and a slow consumer blocks no other. | `BlockedConsumersDelayNoOtherFetchAndBufferLittle` |
| **EXPIRY-1** | Nothing is pruned or called `expired` within the window, whatever clocks, headers, updates and restores say. It replaces RECOVER-3. | record; `FastClocksAndAHighNumberPruneNothingEarly`; the real 18 days are not asserted |
| **EXPIRY-2** | Rounds expire up to 5% after the window, also on full disks, while a publisher and a quorum run. | record (only within three windows); `RoundsExpireAfterOneWindow`, `FullDisksArePrunedWithoutANewRound` |
| **EXPIRY-3** | Voters refuse a floor that is early or withheld. | `VotersRefuseAnEarlyFloorAndEarlyMarks`, `PublisherThatWithholdsTheFloorGetsNoVotesUntilItIsReplaced` |
| **SHORT-1** | The promises hold at short intervals, such as 32 rows every 2 s. | record (2 s, 1 s and 250 ms, with at most 6 rows); lab |
| **KZG-1** | Commitments, proofs and rebuilt cells are those of EIP-7594, on every CPU backend. | record (SERVE-1, this host's backend); `VerifyVectors`, `MutatedBatchesOnOtherBackends` |

## Publishing

| ID | Promise | Check |
|---|---|---|
| ACK-1 | A reference names the submitted bytes, and follows a committed checkpoint. | record (the bytes); lab |
| ACK-2 | Acknowledged data survives the destruction of all publishers and full-custody nodes at the reply. | record; lab |
| ACK-3 | No restart, restore or failover makes a publisher equivocate. | record; lab |
| ACK-4, 5 | A submission that cannot be taken, as without a quorum, gets a retryable error in bounded time. | record; `PublisherWithoutPeersAcknowledgesNothingAndBoundsItsQueue` |
| ACK-6 | The data of a round that is given up is published again, in order. | record (ACK-2, LIST-2) |
| ACK-7 | Namespaces share rounds and the queue equally. | `FullQueueAdmitsACustomerWithinItsShare` |
| ACK-8, 9 | Rounds continue on a full disk, and shrink while a quarter of the members lag. | `SmallOrFullDiskAtThePublisherDoesNotStopRounds`, `AQuarterOfTheReportersCannotShrinkRounds` |
| **KEY-1, 3** | A repeated key gets the first references and is listed once, through any client, failover or restore. A request without a key is a new entry. KEY replaces RETRY. | record, for minutes; the whole hour is not asserted on real processes |
| **KEY-2** | Other bytes under a used key get 503 or 422, and are not published. | record |
| **KEY-4** | No reply warns of reduced durability where ordinary members cover 120 columns. Elsewhere a retry repeats the warning until the entry is durable. | record (the first sentence); `RetryAtAWipedPublisherRepeatsAWarningThatNoSealHas` |
| **KEY-5** | `publish` and the Go client repeat the key of a failed or killed call, and concurrent calls never share one. | record (KEY-3, `publish`); `ConcurrentCallsNeverShareAKey` |
| **BATCH-1** | A batch's reply has each entry's reference, in order, once all are committed. | record |
| **BATCH-2** | Its entries are listed in that order. A retry publishes only those that are missing. | record (up to 9,000 entries) |
| **BATCH-3** | A malformed line refuses the whole batch. | `BatchIsPublishedOnceInOrderOrNotAtAll` |
| TOKEN-1, 2 | A customer's token only publishes, into its namespace. | record (LIST-1); `CustomerTokenOnlyPublishesUntilItIsRevoked` |
| **TOKEN-3, 5** | A created token survives every failover, rotation and loss of all publishers, in the voters' log. It never gets 401. | record |
| TOKEN-4 | A revoked token never works again. | record |
| **TOKEN-6** | One operator's token works at every publisher, with any disk, until it is revoked or reset. | record; `LostOperatorTokenIsResetAndALostLogIsDiscarded` |
| FAILOVER-1 | A standby takes over within three intervals. | `StandbyTakesOverWithAnIntervalToSpare` |
| FAILOVER-2, 3 | A publisher may start with any disk. Elections tolerate the documented count of outdated voters. | record (disks); `ToleratedLyingVotersRetractNoDecision` |
| **FAILOVER-4, 5** | Only a launch starts a chain. `--replace-committee` gives up only what the named members alone knew. | `WipedQuorumDoesNotStartASecondChain`, `ReplacementOfALostCommittee` |

## Reading

| ID | Promise | Check |
|---|---|---|
| **READ-1** | Whole, ranged and bulk reads return the submitted bytes, through every client and server. It includes CLI-2 and ALTDA-1. | record |
| LIST-1, 2 | All readers see one order that only grows, with each acknowledged entry once, in the order of the uploads. | record; lab |
| LIST-3, 4 | A healthy network lists an entry once it is acknowledged. Stale nodes can only end a list early. | record; lab |
| LIST-5 | A lost round is named, and skipped only on request. | `LostRoundIsNamedAndSkippedOnlyOnRequest` |
| **INDEX-1** | A list from any round has every entry from that round on, whichever summaries it uses. | record |
| **INDEX-2** | Voters sign only a true summary. | `VotersSignOnlyATrueSpan`; the cost of a list is measured, not asserted |
| CERT-1 to 4 | A certificate is obtainable without the publisher, and proves its reference offline to `verify`. | record (with the product's verifier); lab |
| **GATEWAY-1** | A gateway resends a submission after a failover, and its caller may repeat it at any replica. | record (with KEY-1); `GatewaysBehindNginxLoseAndRepeatNothing` |
| **GATEWAY-2** | A cursor is valid at every gateway and member, across restarts. A page skips nothing. | record |
| **GATEWAY-3** | A subscription resumes at any server without a gap or a duplicate. | record |
| **GATEWAY-4** | 307, 410, hosts, probes and the shared cache are as documented. | `SlowSearchRedirectsInsteadOfEndingTheList`, `UnusableCursorIsAnError`, `GuardsAndProbes`, `ManyReadersCostTheNetworkOneRead` |
| **ALTDA-2** | 404 is only for expired, contradicted or foreign commitments. Equal inputs get one commitment. | record (with KEY-1) |
| **ALTDA-3, 4** | Reduced durability gives 503. Only local processes of the server's user may use its token. | `AltDARefusesReducedDurabilityUntilMembersCoverTheData`, `AnotherUserNeedsTheTokenToPublish` |
| **ARCHIVE-1** | An archive, in a directory or on S3, has every entry of its namespaces, across kills, rotations and two archivers on one prefix. | record; `ArchiverResumesAfterAKillAtAnyWrite` |
| **ARCHIVE-2** | Without the network, a list prints the archived entries and then fails. | record |
| **ARCHIVE-3** | A damaged, missing or forged segment ends a list, and gives no wrong byte. | record; `AlteredOrTruncatedSegmentsGiveNoWrongAnswer` |
| **ARCHIVE-4** | Archived data stays readable after expiry. Only a readable archive that lacks it confirms `expired`. | record; `OnlyAReadableArchiveConfirmsExpiry` |
| **ARCHIVE-5** | An archiver reports its lag, exits at a gap, and follows a base or a launch. | `RunningArchiverFollowsABaseAndWarnsOfItsLag`, `ArchiverFailsOnceARoundHasExpiredUnlessTheGapIsAccepted`; Amazon's S3 itself is not asserted |
| CLI-1, 3, 4 | `fetch` replaces its output only after verification. `sample` and `publish` have the documented exit statuses. | `FailedFetchLeavesOutputUnchanged`, `SampleCommand`, `PublishAndFetchCommands` |
| CLIENT-1 to 7 | The Go client is safe for concurrent use, fails over, and resumes lists. | record; `SubmitFollowsAFailover`, `FollowDataNeitherRepeatsNorSkipsThroughAnOutage` |
| API-1 to 9 | Routes, tokens, codes, ranges, events and limits are those of the OpenAPI document. | `OpenAPIDescribesExactlyTheReplyFields`, `RoutesOfRunningNetwork`, `DataReads`, `StalledConnectionsDoNotBlockAnotherClient` |

## Operating

| ID | Promise | Check |
|---|---|---|
| **INVITE-1** | A code admits one node, also after a restore of the operator's directory. A revoked code admits none. | record; `CodeAdmitsOneNodeEvenAfterARestoreAndARemoval` |
| **INVITE-2** | A request outlasts the bootstrap nodes' restarts. Waves grow the network by at most half. | `RequestSurvivesAllRestartsAndIsAdmittedOffline`, `InvitedNodesAreAdmittedInWavesWithTheirNames` |
| **INVITE-3** | Names stay in the roster. `join` and `verify-release` trust only what is signed. | `ImportStoresNamesOnlyInTheRoster`, `JoinTrustsOnlyWhatTheCodeAndTheMembersHaveSigned`, `AnnouncedReleaseReachesStatusAndVerifiesDownloads` |
| **REG-1** | The voters order all changes, so no two copies of the operator's directory confirm conflicting ones. | `ConcurrentRegistryChangesAreAllKept`, `NoSideOfAPartitionWithoutAQuorumConfirmsAChange` |
| REG-2 to 6 | Harmful changes need confirmation. Imports are exact. A new committee acts only with the old one's consent. | `HarmfulRegistryChangesNeedConfirmation`, `CSVErrorsNameTheRow`, `NewCommitteeNeedsTheConsentOfTheOld` |
| CONFIG-1, 2, 6 | Flags override variables and the file. An edited network file is refused. | `FlagOverridesEnvironmentOverridesFile`, `NodeWithAnEditedNetworkFileNeitherStartsNorJoins` |
| CONFIG-3 to 5 | New limits and keys reach nodes and clients, and keep all acknowledged rounds. | record (all rules, across such updates); `RecoveryFromAMisusedPublisherKey` |
| **RESTORE-1, 2** | A node recognizes a copied or empty store, and recovers its columns before it votes. | record (CUST-2, SERVE-5); `EmptyOrOldDiskRecoversTheAdvertisement` |
| **UPGRADE-1 to 3** | Stores, references and tokens of every release stay valid. | `UpgradeOfStoredNetworks`, `UpgradeOfReleasedBinaries` |
| UPGRADE-4 | The systemd unit restarts the node, and the package keeps its data. | not asserted |
| **BUDGET-1** | A budget limits only optional work and offers. | `LimitKeepsEachMonthWithinItsBudget`, `BudgetRefusesOnlyVoluntaryRises` |
| AUDIT-1 to 5 | `audit` names failed members and lost rounds, and separates claims from checks. | `AuditNamesEachKindOfFailure`, `AuditThresholds`, `AuditSeparatesClaimedRoundsFromSpotCheckedOnes` |
| HEALTH-1 to 6 | Problems, probes, alerts and the dashboard follow their documented causes. | `EachObservationGivesItsProblemAndState`, `DashboardStatesTheHealthOfNodeAndNetwork`, `promtool test rules` |
| STORE-1 to 3 | A kill, power loss or full disk loses nothing accepted. Damage is repaired. A foreign store is refused. | `PowerLossAtEveryOperation`, `ScrubFindsAndRepairsDamageUnasked`, `OpenRefusals` |
| STORE-4, BRIEF-1, 2 | The sizes of a window, and confirmation within seconds among 6,000 members | Measured, not asserted |
| NET-1 to 5 | Connection limits, NAT traversal, relays, duplicate identities and household traffic are as documented. | `ConnectionFloodLeavesCapacityForMembers`, `MembersBehindNAT`, `OlderOfTwoProcessesWithOneIdentityKeepsItsSession`, `OnlyBackgroundDownloadsYieldBelowTheRequiredRate` |
| SEC-1 to 5 | Only bad data bans. Floods, private addresses and stale nodes mislead nobody. | `OnlySendersOfBadChunksAreBanned`, `FloodsFromNonMembersLeaveConfirmationAndMemoryIntact`, `PrivateAddressRules`, `StaleBootstrapNodesCannotHideARevocation` |
| CLI-5 to 8 | `init` keeps keys, `devnet` resumes, the setup example works, and simulations are deterministic. | `CreateAndInitNeverReplaceKeys`, `DevnetStopsItsNodesAndResumes`, `NetworkSetUpWithCommands`, `ResultDependsOnlyOnTheSeed` |

The [threat model](../../docs/promises.md) and the [known issues](../../docs/known-issues.md) say where the manual promises less than the brief.
