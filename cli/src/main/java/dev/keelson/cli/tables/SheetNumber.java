package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.transfer.CsvWriter;
import dev.keelson.objects.Document;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * A stored number, and what a sheet has for it. A spreadsheet saves only the digits that it shows,
 * so the sheet has no more than those: a fraction is rounded, and a long number is text.
 */
record SheetNumber(BigDecimal exact, BigDecimal written) {
  /** Excel gives a longer number an exponent. */
  private static final int MOST_WHOLE_DIGITS = 11;

  /** Counting any zeros before them. */
  private static final int DIGITS_OF_A_FRACTION = 10;

  /** Of a small number, which gets an exponent. */
  private static final int FEWEST_DIGITS = 6;

  /** A spreadsheet computes with no more. */
  private static final int DIGITS_OF_A_CELL = 15;

  /** Null unless the value is a finite number or a reference. */
  static @Nullable SheetNumber of(JsonNode value) {
    BigDecimal exact;
    if (Document.isReference(value)) {
      exact = BigDecimal.valueOf(Document.target(value));
    } else if (value.isNumber() && (!value.isDouble() || Double.isFinite(value.doubleValue()))) {
      exact = new BigDecimal(value.numberValue().toString());
    } else {
      return null;
    }
    if (needsText(exact)) {
      return new SheetNumber(exact, exact);
    }
    BigDecimal meant = isWidenedFloat(value) ? shortest(value.floatValue()) : exact;
    int whole = wholeDigits(meant);
    int digits = Math.clamp(DIGITS_OF_A_FRACTION - 1L + whole, FEWEST_DIGITS, DIGITS_OF_A_FRACTION);
    int precision = Math.max(digits, whole);
    BigDecimal rounded = meant.round(new MathContext(precision, RoundingMode.HALF_UP));
    if (needsText(rounded)) { // Text is taken to be exact.
      rounded = meant.round(new MathContext(precision, RoundingMode.DOWN));
    }
    return new SheetNumber(
        exact, rounded.scale() == meant.scale() ? meant : rounded.stripTrailingZeros());
  }

  /** What the query writes for a value. */
  static JsonNode cellFor(JsonNode value, char decimalSign) {
    SheetNumber number = of(value);
    if (number == null) {
      return value;
    }
    return needsText(number.written)
        ? TextNode.valueOf(CsvWriter.digitsOf(number.written).replace('.', decimalSign))
        : new DecimalNode(number.written);
  }

  static boolean mayHaveLostWholeDigits(BigDecimal saved) {
    return wholeDigits(saved) > DIGITS_OF_A_CELL;
  }

  /** Whether it is a fraction with the long tail that a {@code float} gets when it is stored. */
  static boolean isWidenedFloat(JsonNode value) {
    double number = value.doubleValue();
    return value.isDouble()
        && Double.isFinite(number)
        && number == (float) number
        && number != Math.rint(number)
        && new BigDecimal(number).precision() > DIGITS_OF_A_CELL;
  }

  /** Whether a {@code float} reads it whole. */
  static boolean fitsAFloat(BigDecimal number) {
    float single = number.floatValue();
    return Float.isFinite(single)
        && (shortest(single).compareTo(number) == 0
            || new BigDecimal(single).compareTo(number) == 0
            || BigDecimal.valueOf(single).compareTo(number) == 0);
  }

  private static BigDecimal shortest(float number) {
    return new BigDecimal(Float.toString(number));
  }

  private static boolean needsText(BigDecimal number) {
    return wholeDigits(number) > MOST_WHOLE_DIGITS || CsvWriter.needsExponent(number);
  }

  private static int wholeDigits(BigDecimal number) {
    return Math.clamp((long) number.precision() - number.scale(), -1000, 1000);
  }
}
