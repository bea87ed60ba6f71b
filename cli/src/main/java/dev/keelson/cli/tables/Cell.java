package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.transfer.CsvWriter;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.cli.transfer.SpreadsheetText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cell as a spreadsheet has saved it, in a file with this decimal sign. It is untouched only if
 * it has just what the query wrote. A change that the spreadsheet may have made is refused, unless
 * the cell begins with an apostrophe, which keeps the spreadsheet from reading it.
 */
record Cell(String saved, char decimalSign) {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d{1,400}([.,]\\d{0,400})?|[.,]\\d{1,400})([eE][-+]?\\d{1,3})?");

  /** Its sign may separate thousands. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

  /** A spreadsheet that had read these digits would have dropped the zero. */
  private static final Pattern LEADING_ZERO = Pattern.compile("0\\d+");

  /** Excel cuts a longer text. */
  private static final int MOST_CHARACTERS = 32_767;

  /** Why a cell cannot be stored. */
  static final class MisfitException extends Exception {
    private static final long serialVersionUID = 1;

    MisfitException(String reason) {
      super(reason);
    }
  }

  /** Whether it has what the query wrote for this value. */
  boolean shows(JsonNode value) {
    SheetNumber held = SheetNumber.of(value);
    if (value.isNull() || value.isMissingNode()) {
      return saved.isEmpty();
    } else if (value.isBoolean()) {
      return SpreadsheetText.flagIn(text()).equals(Optional.of(value.booleanValue()));
    } else if (held != null) {
      BigDecimal number = number();
      return number != null
          && !mayHaveThousands()
          && (number.compareTo(held.exact()) == 0
              || (!isProtected() && number.compareTo(held.written()) == 0));
    }
    String text = value.isTextual() ? value.textValue() : LineWriter.json(value);
    return asSpreadsheetsKeep(text()).equals(asSpreadsheetsKeep(text));
  }

  /** Its value in place of the old one, for a field that holds values like the model. */
  JsonNode valueLike(JsonNode model, JsonNode old) throws MisfitException {
    if (model.isTextual()) {
      return textFor(old.isTextual() ? old.textValue() : "");
    } else if (model.isBoolean()) {
      return BooleanNode.valueOf(
          SpreadsheetText.flagIn(text())
              .orElseThrow(() -> new MisfitException("it must be true or false")));
    } else if (model.isNumber()) {
      return numberLike(model, plainNumberFor(old));
    }
    throw new MisfitException("only text, numbers, and true or false can be changed");
  }

  private JsonNode textFor(String old) throws MisfitException {
    if (old.length() >= MOST_CHARACTERS) {
      throw new MisfitException("its text is too long for a spreadsheet. Delete the column");
    } else if (old.contains("\t") && shows(TextNode.valueOf(old.replace("\t", "")))) {
      throw new MisfitException(
          "it has only lost its tabs, as it does in a spreadsheet's own format. Delete the row or column");
    } else if (!isProtected()
        && SpreadsheetText.isAmbiguous(saved)
        && !LEADING_ZERO.matcher(saved).matches()) {
      throw unlessProtected("a spreadsheet may have made it of a number, date, flag or formula");
    }
    return TextNode.valueOf(text());
  }

  private BigDecimal plainNumberFor(JsonNode old) throws MisfitException {
    BigDecimal number = number();
    SheetNumber held = SheetNumber.of(old);
    if (number == null) {
      throw new MisfitException(
          "it must be a plain number. The spreadsheet may have formatted it, or taken it for a date");
    } else if (mayHaveThousands()) {
      throw new MisfitException(
          "its sign may separate thousands. Leave that out, or write a fourth decimal");
    } else if (isProtected()) {
      return number;
    } else if (saved.matches(".*[eE].*") || SheetNumber.mayHaveLostWholeDigits(number)) {
      throw unlessProtected("a spreadsheet rounds a number of that size");
    } else if (held != null
        && (isRounding(number, held.written()) || isRounding(number, held.exact()))) {
      throw unlessProtected("it is the old number with fewer digits, as a number format shows it");
    }
    return number;
  }

  private JsonNode numberLike(JsonNode model, BigDecimal number) throws MisfitException {
    if (model.isIntegralNumber()) {
      try {
        return LongNode.valueOf(
            model.canConvertToInt() ? number.intValueExact() : number.longValueExact());
      } catch (ArithmeticException e) {
        throw new MisfitException(
            "the field holds whole numbers, perhaps of only %d bits"
                .formatted(model.canConvertToInt() ? Integer.SIZE : Long.SIZE));
      }
    } else if (!Double.isFinite(number.doubleValue())) {
      throw new MisfitException("it is too large");
    } else if (SheetNumber.isWidenedFloat(model) && !SheetNumber.fitsAFloat(number)) {
      throw new MisfitException("the field holds floats. Round it to six digits");
    }
    return DecimalNode.valueOf(number.setScale(Math.max(number.scale(), 1)));
  }

  private static MisfitException unlessProtected(String reason) {
    return new MisfitException(
        reason + ". If you mean it, begin the cell with an apostrophe that stays visible");
  }

  private boolean isProtected() {
    return saved.startsWith("'");
  }

  private String text() {
    return CsvWriter.textOf(saved);
  }

  private boolean mayHaveThousands() {
    return AMBIGUOUS.matcher(text().strip()).matches() && saved.indexOf(decimalSign) < 0;
  }

  private @Nullable BigDecimal number() {
    String text = text().strip();
    return NUMBER.matcher(text).matches() ? new BigDecimal(text.replace(',', '.')) : null;
  }

  private static boolean isRounding(BigDecimal number, BigDecimal of) {
    return of.setScale(number.scale(), RoundingMode.HALF_UP).compareTo(number) == 0;
  }

  private static String asSpreadsheetsKeep(String text) {
    return text.replace("\0", "").replace("\r\n", "\n").replace('\r', '\n');
  }
}
