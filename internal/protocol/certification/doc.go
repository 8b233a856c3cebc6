// Package certification turns stored rounds into certificates and committed
// checkpoints, and keeps both available.
//
// A Signer sends a receipt to the term's publisher once its custody columns of a
// round are durable. The publisher's Collector forms the certificate, pushes it
// to the round's holders, in a large network through their Forwarders, and raises core.RoundCertified
// when most have stored it. Once the round is sealed too, the Proposer has the voters of package
// election commit a checkpoint, and pushes its proof in the same way.
//
// Every node's CertificateRetainer and ProofRetainer store what is pushed and fetch the rest of
// what the node must retain, and its Server answers requests for both. A RescueSource and a Rescuer keep the rounds
// fetchable that a committee replacement has left only on removed nodes.
//
// # Certificates
//
// Besides a quorum, the Collector needs 64 columns for which most of the committee's reachable ordinary custodians have
// signed. It then waits until the holders that have stored the certificate hold some column, as seal.Tally defines
// that, so that a copy survives the loss of any half of each column's custodians. For a round without rows, most of 8
// holders suffice. The publisher paces its pushes behind the receipt sets. It sends up to 128 itself, and otherwise
// names the nearest hubs as Forwarders, and members only for what would give one hub over a third of the copies. A
// holder that got its copy from a Forwarder signs "colonnade/copy-stored/v1", the network ID and the hash, so a
// Forwarder can only delay. If the confirmations stall, or are still too few after a third of an interval, the
// publisher sends the copies itself. A stall is longer for a round that was slow so far, and doubles with each
// repetition. Requests for missing receipts back off too, until a voter connects. If ordinary members cover too few columns, most holders are down, or no further
// member answers for an interval, it relies on the full-custody nodes and reports reduced durability.
//
// A voter sends a receipt only for its last granted term, and never after it has seen a higher term or a second header
// for the round. Unless it has accepted a round with a decided number, it signs no receipt for one that is in a closed
// gap, below the floor, superseded, equivocated or of a later term than the checkpoint.
//
// # Checkpoints
//
// The Proposer proposes a checkpoint only after its last one is committed. A voter fsyncs it and votes only in its
// last granted term, and only if it keeps the decisions of its last vote or newer proof; see package election. A proposal
// that the voters refuse ends its term. Nodes keep only their newest proof, which selects the store's counted variants.
//
// # Reduced durability
//
// No timeout lowers the durability of an acknowledgement if ordinary members cover the columns. While a submitter waits, the
// Confirmer has the round's attestations recounted, distributes its certificate again, and makes the proofs wait for a majority.
package certification
