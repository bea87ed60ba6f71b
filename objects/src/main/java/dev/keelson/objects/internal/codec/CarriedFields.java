package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.CborOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored fields that a record does not declare, as its {@code UnknownFields} holds them. */
public final class CarriedFields {
  public static final CarriedFields NONE =
      new CarriedFields(Declared.of(Record.class), new byte[] {(byte) Cbor.MAP}, null);

  /** Converts to and from the type of the component that holds them. */
  public interface Component {
    Object wrap(CarriedFields fields);

    CarriedFields unwrap(Object component);
  }

  private final Declared owner;

  /** One map, in the newest format. */
  private final byte[] map;

  /** Where they were read, if their record is nested and lacks a field. */
  final @Nullable Source source;

  /** The {@linkplain Gaps#originOf fingerprint} of an object, and a record's offset in it. */
  record Source(long origin, int at) {}

  private CarriedFields(Declared owner, byte[] map, @Nullable Source source) {
    this.source = source;
    this.owner = owner;
    this.map = map;
  }

  /** Those of the record that is being read. */
  static CarriedFields read(RecordBinding record, Decoding source) {
    CborInput in = new CborInput(source.bytes, source.recordStart);
    in.bareArray = source.bareArray;
    ObjectNode unknown = JsonNodeFactory.instance.objectNode();
    for (int left = in.length(); left > 0; left--) {
      int key = in.at;
      if (in.take(SealedBinding.TYPE_KEY) || record.stored().readKey(in) != null) {
        in.skip();
      } else {
        in.at = key;
        if (unknown.replace(in.text(), in.node(source.depth() + 1)) != null) {
          throw new CborInput.Irregular(); // It is there twice.
        }
      }
    }
    return unknown.isEmpty()
        ? NONE
        : new CarriedFields(record.declared(), CborOutput.bytesOf(unknown), null);
  }

  CarriedFields readAt(Source place) {
    return new CarriedFields(owner, map, place);
  }

  /** Whether there are none, and they tell nothing of their record either. */
  public boolean isBlank() {
    return isEmpty() && source == null;
  }

  /** Whether there are none. */
  public boolean isEmpty() {
    return map.length == 1;
  }

  /** Their stored names. */
  public List<String> names() {
    CborInput in = new CborInput(map, 0);
    List<String> names = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      names.add(in.text());
      in.skip();
    }
    return Collections.unmodifiableList(names);
  }

  /** The fields, to be written as part of this record. */
  JsonNode fieldsFor(RecordBinding record) {
    if (!owner.equals(record.declared())) {
      throw new WrongTypeException(
          ("this %s holds the unknown fields %.200s of a %s. They belong to that type: give any"
                  + " other its own, or UnknownFields.NONE")
              .formatted(record.declared(), names(), owner));
    }
    return new CborInput(map, 0).node();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CarriedFields that && Arrays.equals(map, that.map);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(map);
  }
}
