// Package certificate defines receipts and certificates, verifies them offline,
// and names the members that retain them.
//
// Each type's comment has its encoding, and testdata/vectors.json has test vectors. A certificate is valid if:
//
//  1. The header is valid.
//  2. The committee has the term's committee hash, and the signature of the registry key of the term's configuration.
//  3. Every record is a publisher's, all records and receipts are correctly signed, and each is from a different
//     committee member. No receipt is from the term's publisher.
//  4. The receipts cover at least 64 columns, and come from more than half of the voters, which are the committee
//     without those publishers.
//
// In a receipt for a round without rows, the column set is full.
//
// A Bundle of version 1 proves only that its rounds were stored. Version 2 adds all cells of the last round's index,
// which must list the reference. For a compact index, version 3 has only the cells that hold the directory and the
// entry's record, usually two.
package certificate
