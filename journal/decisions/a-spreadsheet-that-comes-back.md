# A spreadsheet that comes back

**This holds,** except that [no rounding counts as untouched](../bugs/update-took-a-near-number-for-an-untouched-cell.md), and [one rule](../bugs/update-stored-what-a-spreadsheet-had-mangled.md) protects text.

A model that tried 0.6.0 as a firm's lead developer could not find a part by its tag without a program, and could not take an edited CSV back. `keelson query` and `keelson update` are the answer. The options below were judged by reasoning. No other design was built.

## Which cells did the user change?

| option | verdict |
|---|---|
| Compare the file with the present objects | A colleague's later change looks like the user's edit, and is undone |
| A digest of each row in the file | Cannot tell an edited row from an untouched one once its object has changed. One colleague would block a file of 400,000 rows. Deleting a column breaks it |
| **Each row names its object and the query's commit, and the history gives the old values** | Chosen. The file stays small, and untouched rows never matter |

Rows are matched by id and not by a key's value, so a user can change the key itself.

## Spreadsheets change what nobody touched

- **Text** that looks like a number, a date or a formula already got an apostrophe in exports. It comes back with it.
- **Numbers** are saved as shown, with 10 to 15 digits, or 6 with an exponent. Writing long ones as text would be exact, but `SUM` would then skip them without a word. So a cell counts as untouched if it is such a rounding of the old value. The price is that this very rounding cannot be stored, except as text.
- **A legacy encoding** turns letters into `?` or look-alikes, and can leave valid UTF-8. The first heading has a sign that no such encoding has, so the file says whether it survived.
- **The separator** is whatever follows that heading. Nothing is detected by counting.
- **The decimal sign.** At first it was taken from the separator. An independent model tester then had German LibreOffice read an untouched `12.345` as 12345, in 383 cells of 3,010 rows, and `update` stored them. The second heading is now the number 1234.567. If it comes back changed the file is refused, and otherwise it gives the sign. `1,250` is refused unless that is its sign.
- **A number that was written with an exponent** can come back with three digits: 3,768 cells in the tester's next run. Counting that as a rounding then hid edits of such cells, so numbers within twenty digits of the point are now written without one. So the list of roundings has grown twice, and Excel itself has not been tried.
- **Past 15 digits** LibreOffice rounds several times, which the same tester found in 80 cells. The fifteenth digit may now be off by one.

- **A changed number with an exponent** has been rounded to six digits, so it is refused unless it comes as text.

**A sheet of a lost commit.** Without the history, `update` trusts an object whose version is no later than the sheet. After a take-over that is false, and the tester got half of a lost commit back from cells that nobody had touched. Such a file is now refused. A program on six real nodes showed the fix, and no test in the repository has it.

A writer for semicolons was turned down. Where commas separate, a spreadsheet would then split quoted text, and could find a formula in it.

## Left

- A cell's kind comes from its old value, since the database has no schema. A misspelled enum constant is stored, and so is 200 in a `byte`. The tester also stored a fraction in an `int` and an empty text in an enum, since any row served as the model. Only rows of the same type do now, also for emptying a cell.
- So the dry run names each new text, and each whole number beyond a byte, that no row of the file had. Refusing those would refuse every new tag. Refusing only what looks like a constant would be a guess. The cure is a schema in the table's definition, which is a new stored format.
