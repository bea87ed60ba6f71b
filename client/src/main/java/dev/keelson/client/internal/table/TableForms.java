package dev.keelson.client.internal.table;

import dev.keelson.client.Decoder;
import dev.keelson.client.internal.index.StoredForms;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** What tables need to know of the typed layer's stored forms. */
public interface TableForms extends StoredForms {
  /** A member's stored fields. */
  interface Fields {
    /** The values of a field or its defaults, with collections flattened and nulls left out. */
    List<Object> at(KeyField field);
  }

  static TableForms installed() {
    return (TableForms) StoredForms.installed();
  }

  Fields fieldsOf(byte[] member);

  Decoder<TableDefinition> definitions();

  byte[] encode(TableDefinition definition);

  /** See {@link TableDefinition#users}. */
  Decoder<List<Long>> users();

  byte[] encodeUsers(List<Long> tables);

  /** The ids that a value refers to. Plain bytes refer to none. */
  long[] references(byte[] value);

  /** Whether a relink would make two elements of a set equal, or two keys of a map. */
  boolean joinsKeys(byte[] value, LongUnaryOperator ids);

  /** A value with the id in each reference replaced. */
  byte[] relink(byte[] value, LongUnaryOperator ids);

  /** The same, also for a value with CBOR that Keelson cannot write. Its other bytes stay. */
  byte[] relinkAny(byte[] value, LongUnaryOperator ids);
}
