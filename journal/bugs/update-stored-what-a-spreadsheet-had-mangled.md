# `update` stored text that a spreadsheet had mangled

An independent model tester saw `007519` stored as `7519`, an 18-digit code with an exponent, a lost tab, and `Mon 3/5/27` as another date. A reviewer added `Err:502`, localised errors, and `5 kr` as `$5.00`. `WAHR` and `VRAI` were refused for a flag.

**Cause.** The query protected text by a list of months and words, which lacked weekdays and currencies. `update` checked a changed text only against a list of Excel's errors.

**Fix.** One rule serves both directions (`SpreadsheetText.isAmbiguous`). The query puts an apostrophe before such text, and `update` refuses a changed cell of that kind that has none. So whatever a spreadsheet makes of a text that the query left bare is refused too.
The rule has no months or currencies: any text with a digit is ambiguous, unless it is a sentence or a tag such as `P-17`. The words for true and false remain, once, since `WAHR` must be stored.

**A wrong guess.** The reviewer proposed to mark every text with a digit. Then each tag in a sheet shows an apostrophe, and no tag can be typed without two. A tag's shape is no spreadsheet's output, so it is exempt.
The first digests in the heading had digits, and so got an apostrophe themselves.

**Cost.** More text has an apostrophe, in `export` too: `2 inch` and `fuel-1` had none, and `DataCommandsTest` said so. Typing `Deck 2` needs a visible apostrophe. An untouched text that lost a tab in an `.ods` file is refused.

**Test.** `SheetCellsTest.whatASpreadsheetMayHaveMadeIsRefused` and `aPlainChangeIsStored`.
