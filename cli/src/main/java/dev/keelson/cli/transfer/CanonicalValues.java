package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.objects.Document;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One spelling for each value. An import may store a number in another type than it had, and a tool
 * may have sorted the file's keys. Neither changes what an edit has read.
 */
final class CanonicalValues {
  private CanonicalValues() {}

  static byte[] of(byte[] stored) {
    Document document = SelectedObjects.documentIn(stored);
    return document == null
        ? stored
        : (new TextNode(document.type()) + spell(document.fields()))
            .getBytes(StandardCharsets.UTF_8);
  }

  private static String spell(JsonNode node) {
    if (Document.isReference(node)) {
      return "#" + Document.target(node);
    } else if (node.isObject()) {
      return node.properties().stream()
          .map(field -> new TextNode(field.getKey()) + spell(field.getValue()))
          .sorted()
          .collect(Collectors.joining(",", "{", "}"));
    } else if (node.isArray()) {
      Stream<String> elements = node.valueStream().map(CanonicalValues::spell);
      return (Document.isSet(node) ? elements.sorted() : elements)
          .collect(Collectors.joining(",", "[", "]"));
    } else if (node.isNumber() && Double.isFinite(node.doubleValue())) {
      return new BigDecimal(node.asText()).stripTrailingZeros().toString();
    }
    return node.toString();
  }
}
