# W36: `registry import` merged rows at ditto marks

**Found by** a model tester. A tab-separated sheet had `"` as a ditto mark in two rows. The import omitted a member, and `--replace` removed it.

**Cause.** In CSV, two such marks enclose one cell, with the line break and the next row's node ID.

**Fix.** A cell that has a line break, the delimiter and a node ID is an error that names the row and the cause. Other cells with several lines still work. Reading the marks as text was rejected, because the same bytes are a valid quoted note.

**Test.** `TestCSVWithDittoMarksLosesNoRow` fails without the fix.
