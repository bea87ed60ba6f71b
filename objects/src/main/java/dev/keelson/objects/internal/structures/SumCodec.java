package dev.keelson.objects.internal.structures;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.SumObject;
import dev.keelson.client.internal.index.UnfinishedUndo;
import dev.keelson.objects.Document;
import dev.keelson.objects.Sum;
import dev.keelson.objects.WrongTypeException;
import java.util.ArrayList;
import java.util.List;

/** Stores the objects of a {@link Sum} as {@link Document}s. No record's class has their names. */
public enum SumCodec implements StoredForms.Sums {
  INSTANCE;

  private static final String TYPE = "Sum<Long>";
  private static final String PART_TYPE = "Sum<Part>";

  @Override
  public SumObject decode(byte[] bytes) {
    Document document = Document.decode(bytes);
    if (!isOwn(document.type())) {
      throw new WrongTypeException("its type is " + document.type() + ", not " + TYPE);
    }
    ObjectNode fields = document.fields();
    JsonNode value = fields.path("value");
    List<Long> undone = new ArrayList<>();
    List<UnfinishedUndo> unfinished = new ArrayList<>();
    for (JsonNode note : fields.path("undone")) {
      if (UnfinishedUndo.isOne(note.asLong())) {
        unfinished.add(UnfinishedUndo.of(note.asLong()));
      } else {
        undone.add(note.asLong());
      }
    }
    var sum =
        new SumObject(
            value.asLong(),
            document.type().equals(PART_TYPE) ? TableCodec.id(fields.path("root")) : 0,
            TableCodec.ids(fields.path("refs")),
            List.copyOf(undone),
            List.copyOf(unfinished));
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || fields.size() != fieldsOf(sum).size()) {
      throw new WrongTypeException("it is not a well-formed sum");
    }
    return sum;
  }

  @Override
  public byte[] encode(SumObject sum) {
    return new Document(sum.root() == 0 ? TYPE : PART_TYPE, fieldsOf(sum)).encode();
  }

  @Override
  public boolean isSum(byte[] value) {
    return isOwn(TypedForms.storedType(value));
  }

  /** The parts come last and are named as a branch's children, for the offline picture. */
  private static ObjectNode fieldsOf(SumObject sum) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode().put("value", sum.value());
    if (sum.root() != 0) {
      fields.set("root", Document.reference(sum.root()));
    }
    if (!sum.undone().isEmpty() || !sum.unfinished().isEmpty()) {
      ArrayNode notes = fields.putArray("undone");
      sum.undone().forEach(notes::add);
      sum.unfinished().forEach(undo -> notes.add(undo.toNote()));
    }
    if (!sum.parts().isEmpty()) {
      fields.set("refs", TableCodec.references(sum.parts()));
    }
    return fields;
  }

  private static boolean isOwn(String type) {
    return type.equals(TYPE) || type.equals(PART_TYPE);
  }
}
