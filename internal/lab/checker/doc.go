// Package checker verifies the six promises over a recorded history.
//
// It is an independent oracle: it derives custody sets and column bytes from the
// specification and from third-party libraries, and calls none of the node's
// code for them.
//
// Only honest nodes are checked. A wiped, restored or damaged disk excuses the loss of what it held, but not a wrong
// byte or a repair that never ends. A wrong clock and a busy host excuse nothing.
//
// A node is healthy if it runs, is not partitioned and has a working disk. Where no promise gives a deadline, the
// liveness limit applies. That is 3 rounds in which the node is healthy and reachable honest nodes hold 64 columns,
// plus twice the download time of a backlog. In a deadline, a round lasts at least 12 s.
//
// # Promise 1
//
// A sampled or accepted header was released. A node accepts only once it has the seal. The verdict has the required
// custody and 8 other columns, none still withheld. Samplings and verdicts survive power loss, and never follow a full
// disk. No verdict follows reported equivocation. Draws vary by round and node. Every node, publishers included,
// samples every round of the chain within the liveness limit. It accepts within that limit once most custodians, a
// quorum and a publisher are healthy, and the healthy voters store 64 columns if all voters can, or 3 rounds later if
// that takes an election. A round of an earlier term also needs a round of the new one.
//
// The history cannot show whether a sample was verified, replaced or disclosed early. The simulator checks that.
//
// # Promise 2
//
// Every served column has the expected bytes of one header: the selected one, or else the accepted one.
//
// The history cannot show chunks between nodes. A wrong one causes a ban, which fails the run.
//
// # Promise 3
//
// The advertised set covers every count required within the window, unless it is marked as provisional after a
// restore. Only a node with a new, restored or damaged disk may state no set, and only for the liveness limit while
// three quarters of the nodes are healthy. An advertised column is served or backfilling. backfilling never names a
// column that the node had, and ends within the liveness limit. No answer is unknown_round, or expired inside the
// window. A restart fetches at most twice what the node lacked.
//
// The history cannot show smaller repeated downloads, and load beyond the connection limits.
//
// # Promise 4
//
// All live custodians have their columns 2 rounds after a full-custody node has 64, or after 3 rounds if it must first
// gather them.
//
// The history cannot show the exact arrival of the 64th column, which is estimated outside simulations.
//
// # Promise 5
//
// At the first acceptance by any node, most custodians of 64 columns have stored them. That includes each join or
// increase that had the liveness limit to spread. Most voters have stored the round too, unless a later one exists. At
// a member's first acceptance they always have, and store 64 columns, unless all voters cover fewer. No sealed round
// is superseded. A seal has reduced durability only if a column has no ordinary custodian, or too few healthy ones had
// stored it throughout the last half interval. From then on, a new client gets the published bytes under the promise's
// condition. One round later every live custodian has its columns; that deadline starts again after a period in which
// the condition failed and fewer than 64 columns were reachable. No more members sample a withheld round than the
// bounds of docs/promises.md allow.
//
// The history cannot show 18 days, so runs use a short window.
//
// # Promise 6
//
// An acknowledgement names the submitted bytes, and follows the seals, certificates and checkpoint of all its rounds.
// A new client gets those bytes and certificates under the condition of promise 5, and never unknown. All lists agree
// on every round, and show each acknowledged submission within one round, or within 3 for a client that follows the
// namespace. A retry gets no second reference. An honest publisher signs only in its own term and once per number, and
// supersedes no certified round. Every submission is answered in time. With a healthy publisher and quorum, rounds are
// released, certified and acknowledged.
//
// The history cannot show references that no client fetched, tokens, and the gaps of a checkpoint. With a standby, no
// publisher learns that a reply without a key was delivered.
//
// # Other rules
//
// A simulation's history ends with the content of every store. Each reachable node must then have stored and sampled
// every round of which reachable honest nodes hold 64 columns, and accepted it if a seal exists or can be made.
//
// Promise 0 marks an invalid run: a crash, a broken invariant, a fault that could not be applied, a ban of an honest
// node, a failed status request, too little traffic, or accepted data without any record of a commit.
//
// # Skipped rules
//
// The report names each rule that could not be applied, with the reason and the rounds. A skipped rule fails no run.
// Each of these rules is skipped in the case after its colon:
//
//   - The copies at an acceptance or a certificate, and the storage deadlines: A host was down within a round of that
//     time, and may have lost records.
//   - The voters' copies: The registry has changed.
//   - Seal before acceptance; checkpoint before acknowledgement: The record is missing, and a real process was
//     interrupted at that time.
//   - The sampling and acceptance deadlines: The publisher equivocated.
//   - The acceptance deadline: No current term has released the round or a descendant, as after a failover in the
//     run's last round.
//   - The storage deadlines: The run ended first. That of promise 5 is also skipped if the publisher equivocated, or
//     withheld a round that needs no seal.
//   - The final content of the stores: The run is no simulation.
//   - All rules about accepted rounds: The faults allowed no acceptance.
//
// # Tests
//
// The tests change a correct history in one way for each rule. They also run nodes with real defects, such as a
// flipped bit, lost stores, and a publisher that acknowledges or accepts at the release.
package checker
