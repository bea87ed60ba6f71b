# `update` took a near number for an untouched cell

Independent model testers found that `update` silently dropped edits: 1767225600123 to 1767225600000, a change in the sixteenth digit, and 7 to "7,000". A reviewer added that a number format with fewer digits was stored as a change.

**Cause.** The query wrote all digits, a spreadsheet saves fewer, and so `Cell.isRounding` took any rounding of the old value for no change. That list of roundings had grown three times. `Cell.shows` also read any comma as a decimal sign.

**Fix.** The query writes only what a spreadsheet gives back (`SheetNumber`), and a cell is untouched only if it has that number. Fractions are rounded to ten digits, or six if small. Numbers of over eleven whole digits are text.
A changed cell that is the old number with fewer digits, has an exponent, or has over 15 whole digits is refused, unless it begins with an apostrophe.

| also considered | why not |
|---|---|
| Keep long numbers plain, and count only an exponent as a rounding | Excel saves both 400012341234 and its edit to …235 as 4.00012E+11. The edit is gone before `update` sees the file |
| Keep them plain, and refuse an exponent | An untouched sheet with a timestamp would be refused, against the promise |
| Write long fractions as text too | `SUM` skips text without a word |

**The tester's program expects the wrong thing.** `UpdateIgnoresAnEditOfANumber` edits the text `,,400012341234`, which needs the number to be plain. It now changes nothing in the file, and fails its own control. With the digits replaced wherever they stand, all three of its edits are stored. An independent model tester ran that, and agreed.

**Cost.** A sheet no longer has all digits of a fraction: `query --json` and `export` do. `SUM` skips numbers from 10^11. An edit from 10.26 to 10.3 needs an apostrophe. A file of 0.7.0 whose long numbers a spreadsheet has rounded is refused. Excel itself is still untried.

**Tests.** `SheetCellsTest`, which also takes 2,000 random rows through LibreOffice with English, German and Swedish import settings.
