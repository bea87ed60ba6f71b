package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.client.internal.index.StoredForms;

/** Stores a {@link Sum} as a {@link Document} with one field. No record's class has its name. */
enum SumCodec implements StoredForms.Sums {
  INSTANCE;

  private static final String TYPE = "Sum<Long>";
  private static final String FIELD = "value";

  @Override
  public Long decode(byte[] bytes) {
    Document document = Document.decode(bytes);
    if (!document.type().equals(TYPE)) {
      throw new WrongTypeException("its type is " + document.type() + ", not " + TYPE);
    }
    JsonNode value = document.fields().path(FIELD);
    if (!value.isIntegralNumber() || !value.canConvertToLong() || document.fields().size() != 1) {
      throw new WrongTypeException("it is not a well-formed sum");
    }
    return value.longValue();
  }

  @Override
  public byte[] encode(long value) {
    return new Document(TYPE, JsonNodeFactory.instance.objectNode().put(FIELD, value)).encode();
  }

  @Override
  public boolean isSum(byte[] value) {
    return TypedForms.storedType(value).equals(TYPE);
  }
}
