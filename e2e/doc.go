// Package e2e tests the colonnade binary from outside, as real processes.
//
// # The recorded fault test
//
// The lab's history has no tokens and no operator, so TestRecordedRequestsKeepThePromisesThroughFaultsAndProcedures
// covers them on nine processes. Its clients submit with and without keys, abandon and repeat requests, create and
// revoke tokens, list, follow and fetch. Meanwhile it applies the faults and procedures that faults_test.go lists, and
// -extra-faults appends that many of them in a random order. It then checks the clients' record:
//
//   - Replies: Every client makes progress after each step. Every error is retryable, apart from 401 for a revoked
//     token.
//   - Retries: A repeated key gets the first reference, and its data is listed once. That also holds for a repeated
//     call of the Go package without a key.
//   - Tokens: After a confirmed revocation, no new request with that token is acknowledged, and no new data is listed.
//   - Lists: Every list is a prefix of the final one. That has each acknowledged reference, in the order of
//     submission, and nothing that was not submitted.
//   - Reads: No acknowledged reference is unknown or has wrong bytes. At the end, all are fetched and certified
//     without a publisher.
package e2e
