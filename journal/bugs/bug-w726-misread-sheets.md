# W726: ordinary sheets were misread

**Found by** models that followed the manual as new users. A title above the header, a comma in a header with semicolons, a row of totals, the surname Sum, an unquoted `1,024` and a changed letter case each gave wrong invitations or stakes, with exit status 0.

**Cause.** The parser took the first row and delimiter that yielded a name column, guessed totals by a label in any cell, allowed empty excess cells, and compared contacts exactly.

**Fix.** Each guess now needs evidence, and a sheet that allows two readings is refused with the row, the value and the remedy.

- The delimiter is the one whose header has the most known columns. If another one is in every row too, the sheet is refused.
- A row that only says "Volunteer" or "Member" is a title if a header follows. A second, different header is refused.
- A total has its label and no other name or contact, and `invite` prints its row. In another language, a last row with the sum of the stakes and no e-mail address is refused.
- Cells that may be one stake with a thousands separator, or that an unquoted comma may have shifted, are refused.
- Names and contacts are compared without letter case, also by `uninvite`.

**Cost.** A volunteer without an e-mail address whose stake is the sum of all others must not be in the last row. A stake below 1,000 before a three-digit cell is refused unless that column holds numbers.

**Tests.** `TestOrdinarySheetsAreNotMisread`, `TestAmbiguousSheetsAreRefused` and `TestAnotherLetterCaseIsTheSameVolunteer`.
