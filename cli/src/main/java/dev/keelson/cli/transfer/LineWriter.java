package dev.keelson.cli.transfer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.console.EscapingWriter;
import dev.keelson.client.LimitExceededException;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.protocol.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes objects and roots as the lines that import reads. */
public final class LineWriter implements Closeable {
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .rootValueSeparator("")
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(Line.MAX_DEPTH).build())
          .build();

  private final JsonGenerator out;
  private final LongConsumer references;

  /**
   * Import stores 0.1 as a double, which reads the same as the decimal but takes 9 bytes for 4. In
   * an object that could outgrow the limit that way, it is written as 1E-1, which stays a decimal.
   */
  private boolean marksDecimals;

  /** Whether the current line says that its plain arrays are lists. */
  private boolean arraysAreLists;

  /** The consumer is told of each id that is referred to. */
  LineWriter(OutputStream output, LongConsumer references) throws IOException {
    this.out =
        JSON.createGenerator(
            new EscapingWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8)));
    this.references = references;
  }

  /** A writer for people: indented, or a line an object. */
  public LineWriter(Writer output, boolean indented) throws IOException {
    this.out = JSON.createGenerator(output);
    this.references = _ -> {};
    if (indented) {
      out.setPrettyPrinter(
          new DefaultPrettyPrinter()
              .withSeparators(
                  Separators.createDefaultInstance()
                      .withRootSeparator("")
                      .withObjectFieldValueSpacing(Separators.Spacing.AFTER)));
    }
  }

  /** One value as JSON, with its lists as plain arrays. */
  public static String json(JsonNode value) {
    var text = new StringWriter();
    try (LineWriter writer = new LineWriter(text, false)) {
      writer.arraysAreLists = true;
      writer.write(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** A key as it is written, where one that begins with a single $ is the format's own. */
  static String escaped(String key) {
    return key.startsWith("$") ? "$" + key : key;
  }

  void header(long snapshot) throws IOException {
    out.writeStartObject();
    out.writeNumberField("keelson", Line.FORMAT_VERSION);
    out.writeNumberField("snapshot", snapshot);
    endLine();
  }

  /** Writes an object, and returns false if it had to be written as plain bytes. */
  public boolean object(long id, byte[] bytes) throws IOException {
    out.writeStartObject();
    out.writeNumberField("id", id);
    Document document = exactDocument(bytes);
    if (document == null && TableLines.belongToATable(bytes)) {
      document = TableLines.losslessDocument(bytes);
    }
    if (document == null) {
      out.writeBinaryField("bytes", bytes);
    } else {
      out.writeStringField("type", document.type());
      arraysAreLists =
          has(document.fields(), Document::isList)
              && !has(document.fields(), LineWriter::isUnstated);
      if (arraysAreLists) {
        out.writeStringField(Line.ARRAYS, Line.LISTS);
      }
      out.writeFieldName("value");
      marksDecimals = bytes.length > Limits.OBJECT_BYTES / 4;
      write(document.fields());
    }
    endLine();
    return document != null;
  }

  private static boolean isUnstated(JsonNode node) {
    return node.isArray() && !Document.isList(node) && !Document.isSet(node);
  }

  /** Whether this container, or any within it, passes the test. */
  private static boolean has(JsonNode container, Predicate<JsonNode> test) {
    for (JsonNode part : container) {
      if (part.isContainerNode() && has(part, test)) {
        return true;
      }
    }
    return test.test(container);
  }

  /** The document that says all there is in these bytes, or null if there is none. */
  private static @Nullable Document exactDocument(byte[] bytes) {
    if (!Document.isDocument(bytes)) {
      return null;
    }
    try {
      Document document = Document.decode(bytes);
      return Arrays.equals(document.encode(), bytes) ? document : null;
    } catch (WrongTypeException | LimitExceededException | IllegalArgumentException e) {
      return null;
    }
  }

  void deleted(long id) throws IOException {
    out.writeStartObject();
    out.writeNumberField("id", id);
    out.writeBooleanField("deleted", true);
    endLine();
  }

  /** Writes a root. */
  public void root(String name, long id) throws IOException {
    references.accept(id);
    out.writeStartObject();
    out.writeStringField("root", name);
    out.writeNumberField("id", id);
    endLine();
  }

  void end() throws IOException {
    out.writeStartObject();
    out.writeBooleanField("end", true);
    endLine();
  }

  private void endLine() throws IOException {
    out.writeEndObject();
    out.writeRaw('\n');
  }

  private void write(JsonNode node) throws IOException {
    switch (node.getNodeType()) {
      case OBJECT -> {
        out.writeStartObject();
        for (Map.Entry<String, JsonNode> field : node.properties()) {
          out.writeFieldName(escaped(field.getKey()));
          write(field.getValue());
        }
        out.writeEndObject();
      }
      case ARRAY -> {
        if (Document.isSet(node)) {
          markedArray("$set", node);
        } else if (Document.isList(node) && !arraysAreLists) {
          markedArray("$list", node);
        } else {
          array(node);
        }
      }
      case POJO -> {
        references.accept(Document.target(node));
        special("$ref", LongNode.valueOf(Document.target(node)));
      }
      case BINARY -> special("$bytes", TextNode.valueOf(node.asText()));
      case NUMBER -> {
        if (node.isDouble() && !Double.isFinite(node.doubleValue())) {
          special("$double", TextNode.valueOf(Double.toString(node.doubleValue())));
        } else if (marksDecimals && node.isBigDecimal()) {
          BigDecimal decimal = node.decimalValue();
          out.writeNumber(decimal.unscaledValue() + "E" + -(long) decimal.scale());
        } else {
          out.writeNumber(node.numberValue().toString());
        }
      }
      case STRING -> out.writeString(node.textValue());
      case BOOLEAN -> out.writeBoolean(node.booleanValue());
      case NULL, MISSING -> {
        if (Document.isEmptyNumber(node)) {
          special("$empty", BooleanNode.TRUE);
        } else {
          out.writeNull();
        }
      }
    }
  }

  private void array(JsonNode items) throws IOException {
    out.writeStartArray();
    for (JsonNode item : items) {
      write(item);
    }
    out.writeEndArray();
  }

  private void markedArray(String marker, JsonNode items) throws IOException {
    out.writeStartObject();
    out.writeFieldName(marker);
    array(items);
    out.writeEndObject();
  }

  private void special(String marker, JsonNode value) throws IOException {
    out.writeStartObject();
    out.writeFieldName(marker);
    write(value);
    out.writeEndObject();
  }

  /** Flushes, and leaves the output open. */
  @Override
  public void close() throws IOException {
    out.close();
  }
}
