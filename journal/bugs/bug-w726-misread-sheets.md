# W726: ordinary sheets are misread

**Found by** models that followed the manual as new users. A title above the header, a comma in a header with semicolons, a row of totals, the surname Sum, an unquoted `1,024` and a changed letter case each gave wrong invitations or stakes, with exit status 0.

**Cause.** The parser takes the first row and delimiter that yield a name column, guesses totals by their label, allows empty excess cells, and compares contacts exactly.

**Open.** No fix was tried.

**Test.** `TestOrdinarySheetsAreNotMisread` is expected to fail. It omits the letter case.
