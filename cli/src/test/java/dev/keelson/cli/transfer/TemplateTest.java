package dev.keelson.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Output;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TemplateTest {
  /** With a last byte of 0, the data has the very bytes of a gap. */
  @ParameterizedTest
  @ValueSource(bytes = {0, 1})
  void fillingGivesTheBytesThatEncodingDoesForIdsOfEveryWidth(byte last) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    for (int bits = 0; bits < 54; bits++) {
      fields.put("lookalike" + bits, new byte[] {(byte) 0xD8, 39, last});
      fields.set("below" + bits, Document.reference((1L << bits) - 1));
      fields.set("at" + bits, Document.list().add(Document.reference(1L << bits)));
      fields.set("small" + bits, Document.reference(bits));
    }
    Document document = new Document("Part", fields);
    Output out = new Output();
    LongStream.Builder targets = LongStream.builder();
    Template.write(7, document, targets, out);
    assertThat(Template.fill(out.toArray(), targets.build().toArray()))
        .isEqualTo(document.encode());
    assertThat(Template.lineOf(out.toArray())).isEqualTo(7);
  }
}
