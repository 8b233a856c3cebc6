# An order for the protocol's packages

After [the context got its owners](context-owners.md), notices still tied twelve packages into one cycle, and nothing said which of the edges were intended.

| Option | Result |
|---|---|
| Turn every backward notice into a function field | Not built. The text search would find no cycle, but each dependency would remain, and `RoundReleased` alone would need seven fields. |
| **One tested order, with a list of the notices that flow against it** | Chosen. `internal/protocol/doc.go` has the order and the reasons. |

The test type-checks each package. A composite literal of an event makes it a sender, and a type switch or assertion a receiver. It fails for an import of a higher
package, for a backward notice that is not listed, and for a listed one that has gone. Within half an hour it reported a new edge, from `discovery` to `keepalive`, which a new order resolved.

## What became a call

| Notice | Now |
|---|---|
| `AttachmentNeeded`, with a flag that selected its receiver | `Backfiller.SeekSeal` and `SeekCertificate` |
| `ChunksObtained`, which `confirmation` also sent to itself | `Confirmer.OfferChunks` |
| `CheckpointCommitted`, for `election` only | `Candidate.RecordCommit`, from the proposer, which already holds the candidate |

`EquivocationDetected` moved from `core` to `headers`, so an import shows it. The calls go through `Context.Defer`, and so run where their notices were delivered.
Six scenarios of `scenarios/ci` and the sweep schedules 994000 to 994003 gave the same summaries, reports and histories as before, byte for byte. I did not measure which of the calls they reach.

**The cycle is only a little smaller.** The earlier text search then gave 60 edges and 11 packages, from 63 and 12. Without 7 notices, on 18 pairs of notice and receiver, there is no cycle.
They close five loops that the protocol needs: the publisher's own rounds, the agreed checkpoint, the evidence of a live round, the link's rates in the record, and the shared disk.

**Not checked.** Notices that `core` raises for any caller, such as `BatchCommitted` and `HeaderVerified`, have no sender in the graph. Neither have function fields and interfaces, which `NewMachine` shows.
A request whose type the receiver defines, such as `serving.RepairNeeded`, counts as a call, because its sender imports the receiver.

## The other points of the design review

| Point | Found | Change |
|---|---|---|
| "Seal" | The datagram cipher also sealed packets. | `EncryptPacket` and `DecryptPacket` |
| "Record", as a noun | Also frames of the publisher's log and ledger, stored acknowledgements, and a voter's list of committees | Renamed. A line of the lab's history is still a `history.Record`. |
| "Checkpoint" | One meaning, apart from the stored key `publisher-checkpoint` of earlier releases | None |
| Client library | Updates are downloaded only by `configuration.Download`, and polls use `Reader.Poll`. Plain walks use `round.IterateAncestors`; the lister and the archive's verifier have their own, because they skip gaps. | None |
| Dead code | `deadcode -test` found 2 functions. A type-checked search for names that only tests use, and for unread fields, found 4 more. | Deleted |
| Duplicates | Without imports, tests and generated code, no identical run exceeds 12 lines. The longest are the event switches of `receipts` and `sealing`, and the preambles of commands. | None |
| Code for earlier programs | None: a session needs protocol version 3. What names an earlier release reads its stored data. | Three outdated comments |
| Files with several jobs | `reader/audit.go`, `reader/directory.go`, `remote/remote.go`, `membership/registry.go`, and the registrar's `update.go` and `voters.go` | Split |

So the product's growth was new function, not copies or dead code, as far as these tools can tell.
