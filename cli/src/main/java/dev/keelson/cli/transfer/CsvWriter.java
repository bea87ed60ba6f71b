package dev.keelson.cli.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.keelson.objects.Document;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/** Writes stored values as CSV that is safe to open in a spreadsheet. */
public final class CsvWriter implements Closeable {
  /** Excel's limit. It also bounds the memory that the names take. */
  public static final int MAX_COLUMNS = 16_384;

  /** Without it, Excel does not take the file for UTF-8. */
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  private static final CsvFactory CSV =
      CsvFactory.builder()
          .enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .build();

  /** An apostrophe gets one too, so that a first one is always ours. */
  private static final Pattern NEEDS_APOSTROPHE = Pattern.compile("['\\t\\r\\n]");

  private static final String BEFORE_FORMULA =
      "(?='|[\\p{Z}\\p{C}\"&&[^\\t\\r\\n]]*+[-=+@\\uFF1D\\uFF0B\\uFF0D\\uFF20])";

  /**
   * Where the list separator is a semicolon, as in much of Europe, a spreadsheet ignores our
   * quotes. It then starts a cell after each of these, and this matches those before a formula.
   */
  private static final Pattern BREAK_BEFORE_FORMULA =
      Pattern.compile("[;\\t\\r\\n]" + BEFORE_FORMULA);

  private static final Pattern ADDED_APOSTROPHE =
      Pattern.compile("\\A'|(?<=[;\\t\\r\\n])'" + BEFORE_FORMULA);

  private final Writer text;
  private final JsonGenerator out;

  private final char decimalSign;

  public CsvWriter(Writer text, char decimalSign) throws IOException {
    this.decimalSign = decimalSign;
    this.text = text;
    text.write(BYTE_ORDER_MARK);
    out = CSV.createGenerator(text);
    out.setSchema(CsvSchema.emptySchema().withLineSeparator("\r\n"));
  }

  /** The text that a cell stands for, without the apostrophes that protect it. */
  public static String textOf(String cell) {
    return ADDED_APOSTROPHE.matcher(cell).replaceAll("");
  }

  /** A spreadsheet shows only three digits in a cell that was given an exponent. */
  public static boolean needsExponent(BigDecimal number) {
    return Math.abs((long) number.precision() - number.scale()) > 20;
  }

  public static String digitsOf(BigDecimal number) {
    return needsExponent(number) ? number.toString() : number.toPlainString();
  }

  /** Writes a row. */
  public void write(JsonNode first, List<? extends JsonNode> others) throws IOException {
    out.writeStartArray();
    writeCell(first);
    for (JsonNode value : others) {
      writeCell(value);
    }
    out.writeEndArray();
  }

  /** Flushes, and leaves the output open. */
  @Override
  public void close() throws IOException {
    out.close();
    text.flush();
  }

  private void writeCell(JsonNode value) throws IOException {
    if (value.isNull() || value.isMissingNode()) {
      out.writeRawValue("");
    } else if (value.isTextual()) {
      out.writeString(asText(value.textValue()));
    } else if (value.isBoolean()) {
      out.writeBoolean(value.booleanValue());
    } else if (Document.isReference(value)) {
      out.writeNumber(Document.target(value));
    } else if (value.isNumber() && (!value.isDouble() || Double.isFinite(value.doubleValue()))) {
      String number =
          digitsOf(new BigDecimal(value.numberValue().toString())).replace('.', decimalSign);
      out.writeRawValue(number.contains(",") ? '"' + number + '"' : number);
    } else {
      out.writeString(withInnerApostrophes(LineWriter.json(value)));
    }
  }

  private static String asText(String text) {
    return withInnerApostrophes(
        NEEDS_APOSTROPHE.matcher(text).lookingAt() || SpreadsheetText.isAmbiguous(text)
            ? "'" + text
            : text);
  }

  private static String withInnerApostrophes(String cell) {
    return BREAK_BEFORE_FORMULA.matcher(cell).replaceAll("$0'");
  }
}
