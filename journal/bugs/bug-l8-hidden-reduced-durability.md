# L8: alt-DA and `Publish` hid reduced durability

A model tester found this bug.

## How it showed

With five ordinary members, `POST /put` answered a plain 200. Once the publisher and the full-custody nodes had died, 40 columns remained and the input was unreadable.

## Cause

Both alt-DA servers and `Publisher.Publish` return only a reference, and discarded the acknowledgement's flag.

## Fix

`POST /put` answers 503 `reduced_durability` unless the server was started with `--alt-da-allow-reduced-durability`. `Publish` returns the reference with `ErrReducedDurability`.

The publisher has delivered its acknowledgement by then, so a retry is a new submission, and succeeds once durability is full. Withholding the delivery was rejected: the retry would get the first copy's flag for an hour. A response header was rejected because the OP Stack reads none.

The harness of the alt-DA reproducers for W1, H6, H15 and H17 has too few members for full durability. It now passes the option if the binary has it, and its checks are unchanged. So do the Go tests with such networks.

## Cost

A network whose ordinary members cover under 64 columns needs the option, or `Submit`. Each refused attempt stays published and listed.

## Test

`TestAltDARefusesReducedDurabilityUntilMembersCoverTheData` and `TestPublishFailsWithReducedDurability` failed before the fix. `TestAltDAAcceptsReducedDurabilityOnlyOnRequest` covers the command.
