package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * Where in some stored bytes a record was read from.
 *
 * @param isOneOfSeveral whether a set shows it in place of others, which are stored differently
 */
record Origin(byte[] bytes, int offset, boolean isOneOfSeveral) {
  /** The stored record. */
  JsonNode parse(RecordBinding binding) {
    return offset == 0 && Document.isDocument(bytes)
        ? binding.fieldsOf(Document.decode(bytes))
        : new CborInput(bytes, offset).node();
  }
}
