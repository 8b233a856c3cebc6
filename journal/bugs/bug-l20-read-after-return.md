# L20: a retry of `Publish` acknowledged data with a block missing

A model tester found this bug.

## How it showed

After a refusal during the upload, the caller rewound its file and called `Publish` again. The call succeeded with a reference to 967,232 of 1,000,000 bytes.

## Cause

net/http may read a request's body after an early response. With one URL, the first call therefore consumed a block after the caller's `Seek`. Only the path with standbys detached the reader.

## Fix

Every upload detaches the caller's reader before it returns.

## Cost

A failed call waits for a `Read` that is running, on a stream for at most a second.

## Test

`TestFailedCallNoLongerReadsItsData` failed before the fix.
