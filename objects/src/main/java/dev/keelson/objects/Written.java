package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * What a program gives of an object's value. Later changes to the value do not reach it.
 *
 * @param instance the value, of which only the identity counts
 * @param bytes a whole object, which lacks what the program cannot see
 */
record Written(RecordBinding record, Object instance, byte[] bytes, Encoding encoding) {
  /** Whether the bytes are all that there is to store, over an object that holds nothing more. */
  boolean isWhole() {
    return !encoding.passesAnyOn() && !encoding.hasFallbacks;
  }

  int valueStart(RecordField field) {
    return encoding.fieldStart(field.index()) + field.key().length();
  }

  int end(RecordField field) {
    int next = field.index() + 1;
    return next < record.fields().size() ? encoding.fieldStart(next) : bytes.length;
  }

  /** The fields as a tree, with a {@link PassedOn} for each instance that was read. */
  ObjectNode fields() {
    return (ObjectNode) encoding.tree(bytes, record.documentHead().length());
  }

  /** The same, to replace an object: an instance that was read is passed on, even an exact one. */
  ObjectNode fieldsOverAnother() {
    ObjectNode fields = fields();
    return fields instanceof PassedOn || !Origins.wasRead(instance)
        ? fields
        : new PassedOn(record, new Origin(bytes, 0, false)).setAll(fields);
  }
}
