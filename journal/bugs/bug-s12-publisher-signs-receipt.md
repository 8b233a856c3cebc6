# S12: the publisher's own receipt certified an unrecoverable round

**Found by** a model tester, with a mock publisher and 12 members. It released under 64 columns, left its record out of the certificate, and added its own receipt for 128. `verify` accepted that.

**Cause.** A registry of up to 255 members is its own committee, publishers included. Only the optional records showed which seats do not vote.

**Fix.** A certificate or a checkpoint's proof is invalid if the term's publisher is among its signers. Voters grant a term only to the node that it names, so that field cannot be false. Honest certificates never had such a receipt.

**Still open.** The holder of a standby's identity can sign in the same way, and so can one voter that colludes. Either matters only if some quorum covers under 64 columns, so in committees of up to about 30 voters.
An offline verifier cannot tell a standby from a full-custody voter, because the registry key signs neither roles nor custody counts, and members raise their counts themselves.
A receipt is a signature on the header and a column set, so a false one has the same bytes as that of an honest voter which stores those columns. Any rule that refuses the one certificate refuses the other.

**Failed attempt.** `checkReceipts` was changed to require 64 columns without any one receipt. On devnets of 81e0f60 with one full-custody node, `verify` then refused 10 of 10 genuine documents at 6 members, 3 of 10 at 12, and none at 24. So the rule breaks stored certificates in exactly the networks that it would protect, and two colluding signers defeat it.
Making voters sample before they sign was rejected on paper: the publisher answers each sample itself, and nobody stores samples.

**Check.** A second model agrees with that argument, but the bound had been given as about 20 voters. The publisher chooses the quorum, so a search chose the honest signers with the fewest columns, for one false signer and ten committees of each size.
With random columns it stayed under 64 in nine committees of 28 honest voters, three of 30 and none of 34. With columns chosen for even coverage, it did so in eight of 20, one of 22 and none of 24.

A second model also checked the argument about equal receipts and the failed attempt, and found that they hold.

**Tests.** `TestPublisherThatOmitsItsRecordCannotSignAReceipt` failed without the fix, and `TestPublisherThatOmitsItsRecordCannotVote` covers proofs. `TestStandbyThatOmitsItsRecordCannotSignAReceipt` is expected to fail.
The reproducer's mock sent its certificate only if that verified. It now sends it in any case, and the script also hands it to `verify`, which must refuse it for this reason.

The product [claims only what it knows](../decisions/unconfirmed-results.md). The standby's case needs the identities of two publishers, and a committee that seats one of them. A committee that `registry committee --reseat` has listed is a statement of roles by the registry key, because it seats no known publisher. So that command closes the case once the standby has started, and networks that use invitations or have over 255 members list their committees anyway. It cannot be the default: a node shows its role only after its registration, when the registry key is not in use.

Limiting a receipt to the columns that the registry consents to was rejected on paper. The publisher would choose honest signers with 56 to 63 columns, to which the false signer's own 8 add enough.

A model's review agreed for a colluding voter. For the standby, later commands with the registry key could reseat the committee by default, which is left to try.
