package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.transfer.CsvWriter;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.objects.Document;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cell as a spreadsheet has saved it, in a file with this decimal sign. */
record Cell(String saved, char decimalSign) {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d{1,400}([.,]\\d{0,400})?|[.,]\\d{1,400})([eE][-+]?\\d{1,3})?");

  /** Its sign may separate thousands. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

  /** Excel cuts a longer text. */
  private static final int MOST_CHARACTERS = 32_767;

  /** Why a cell cannot be stored. */
  static final class MisfitException extends Exception {
    private static final long serialVersionUID = 1;

    MisfitException(String reason) {
      super(reason);
    }
  }

  /** Whether it is what a spreadsheet saves of this value, if nobody touches it. */
  boolean shows(JsonNode value) {
    BigDecimal exact = numberIn(value);
    if (value.isNull() || value.isMissingNode()) {
      return saved.isEmpty();
    } else if (value.isBoolean()) {
      return saved.equalsIgnoreCase(value.asText());
    } else if (exact != null) {
      BigDecimal shown = number();
      return shown != null
          && (saved.startsWith("'") ? shown.compareTo(exact) == 0 : isRounding(shown, exact));
    }
    String text = value.isTextual() ? value.textValue() : LineWriter.json(value);
    return asSpreadsheetsKeep(CsvWriter.textOf(saved)).equals(asSpreadsheetsKeep(text));
  }

  /** Its value, for a field that holds values like this one. */
  JsonNode valueLike(JsonNode model) throws MisfitException {
    String text = CsvWriter.textOf(saved);
    if (model.isTextual()) {
      if (model.textValue().length() >= MOST_CHARACTERS) {
        throw new MisfitException("its text is too long for a spreadsheet. Delete the column");
      }
      if (saved.matches("#[\\p{Lu}/0]+[!?]|#N/?[AVD]")) {
        throw new MisfitException("it is a formula's error");
      }
      return TextNode.valueOf(text);
    } else if (model.isBoolean()) {
      if (!text.matches("(?i)true|false")) {
        throw new MisfitException("it must be true or false");
      }
      return BooleanNode.valueOf(text.equalsIgnoreCase("true"));
    } else if (model.isNumber()) {
      return numberLike(model, text.strip());
    }
    throw new MisfitException("only text, numbers, and true or false can be changed");
  }

  private JsonNode numberLike(JsonNode model, String text) throws MisfitException {
    BigDecimal number = number();
    if (number == null) {
      throw new MisfitException(
          "it must be a plain number. The spreadsheet may have formatted it, or taken it for a date");
    }
    if (saved.matches("[^']*[eE].*")) {
      throw new MisfitException(
          "a spreadsheet rounds a number that it shows with an exponent. Type an apostrophe before it");
    } else if (AMBIGUOUS.matcher(text).matches() && text.indexOf(decimalSign) < 0) {
      throw new MisfitException(
          "its sign may separate thousands. Leave that out, or write a fourth decimal");
    } else if (!model.isIntegralNumber()) {
      if (!Double.isFinite(number.doubleValue())) {
        throw new MisfitException("it is too large");
      }
      return DecimalNode.valueOf(number.setScale(Math.max(number.scale(), 1)));
    }
    try {
      return LongNode.valueOf(
          model.canConvertToInt() ? number.intValueExact() : number.longValueExact());
    } catch (ArithmeticException e) {
      throw new MisfitException(
          "the field holds whole numbers, perhaps of only %d bits"
              .formatted(model.canConvertToInt() ? Integer.SIZE : Long.SIZE));
    }
  }

  private @Nullable BigDecimal number() {
    String text = CsvWriter.textOf(saved).strip();
    return NUMBER.matcher(text).matches() ? new BigDecimal(text.replace(',', '.')) : null;
  }

  /** As it is written to the file. */
  private static @Nullable BigDecimal numberIn(JsonNode value) {
    if (Document.isReference(value)) {
      return BigDecimal.valueOf(Document.target(value));
    }
    return value.isNumber() && (!value.isDouble() || Double.isFinite(value.doubleValue()))
        ? new BigDecimal(value.numberValue().toString())
        : null;
  }

  /**
   * A spreadsheet saves a number as it shows it: with 10 to 15 digits, counting any zeros before
   * them, with 6 if it needs an exponent, and with 3 if it was given one.
   */
  private static boolean isRounding(BigDecimal shown, BigDecimal exact) {
    int wholeDigits = exact.precision() - exact.scale();
    boolean needsExponent = wholeDigits > 11 || wholeDigits < -3;
    int plainDigits = needsExponent ? 6 : Math.max(wholeDigits, Math.min(10, 9 + wholeDigits));
    int fewest = CsvWriter.needsExponent(exact) ? 3 : plainDigits;
    // Past 15 digits it rounds several times, so even the fifteenth may be off.
    BigDecimal slack =
        exact.stripTrailingZeros().precision() > 15
            ? BigDecimal.ONE.scaleByPowerOfTen(wholeDigits - 15)
            : BigDecimal.ZERO;
    return (shown.signum() == 0 && Math.abs(exact.doubleValue()) < Double.MIN_NORMAL)
        || shown.subtract(exact).abs().compareTo(slack) <= 0
        || IntStream.rangeClosed(fewest, 15)
            .mapToObj(digits -> exact.round(new MathContext(digits, RoundingMode.HALF_UP)))
            .anyMatch(rounded -> rounded.compareTo(shown) == 0);
  }

  private static String asSpreadsheetsKeep(String text) {
    return text.replace("\0", "").replace("\r\n", "\n").replace('\r', '\n');
  }
}
