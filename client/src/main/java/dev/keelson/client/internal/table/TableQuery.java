package dev.keelson.client.internal.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query of a table as data, so that it can be stored with an edit and run again. */
public record TableQuery(long table, IndexSpec spec, Condition condition) {
  sealed interface Condition {}

  record Prefix(TableKey values) implements Condition {}

  /** Null is an open end. */
  record Range(@Nullable TableKey from, @Nullable TableKey to, boolean ascending)
      implements Condition {}

  record Box(List<? extends Number> corners) implements Condition {}

  // A stored condition begins with one of these.
  private static final int PREFIX = 0;
  private static final int RANGE = 1;
  private static final int BOX = 2;

  public Entries.Scan run(TableReader reader) {
    StoredIndex index = reader.ready(table, spec);
    return switch (condition) {
      case Prefix prefix -> KeyQuery.startingWith(reader, table, index, spec, prefix.values);
      case Range range ->
          KeyQuery.between(reader, table, index, spec, range.from, range.to, range.ascending);
      case Box box -> new BoxQuery(reader, table, index, spec, box.corners).scan();
    };
  }

  /** Whether the result has an entry after a key. Boxes have no order. */
  public boolean comesAfter(Entry entry, TableKey key) {
    int order = ((TableKey) entry.key()).compareTo(key);
    return switch (condition) {
      case Prefix prefix -> order > 0;
      case Range range -> range.ascending ? order > 0 : order < 0;
      case Box box -> false;
    };
  }

  /** The sum of these stands for a result: its members, and its keys if those order it. */
  public long digest(Entry entry) {
    TableKey key =
        condition instanceof Box ? TableKey.EMPTY.of(entry.id()) : (TableKey) entry.key();
    return TableCheck.digest(key, entry.id());
  }

  public void write(Output out) {
    out.writeVarLong(table);
    var index = new StoredIndex(spec, State.READY, List.of());
    write(out, new TableDefinition(TableFormat.TYPED, List.of(index), 0).encode());
    switch (condition) {
      case Prefix prefix -> {
        out.writeByte(PREFIX);
        write(out, prefix.values.bytes());
      }
      case Range range -> {
        out.writeByte(RANGE);
        writeKey(out, range.from);
        writeKey(out, range.to);
        out.writeByte(range.ascending ? 1 : 0);
      }
      case Box box -> {
        out.writeByte(BOX);
        for (Number corner : box.corners) {
          boolean isBinary = corner instanceof Double || corner instanceof Float;
          out.writeByte(isBinary ? 1 : 0);
          write(
              out,
              (isBinary ? Double.toString(corner.doubleValue()) : corner.toString())
                  .getBytes(UTF_8));
        }
      }
    }
  }

  private static void write(Output out, byte[] bytes) {
    out.writeBytes(bytes, 0, bytes.length);
  }

  public static TableQuery read(Input in) {
    long table = in.readVarLong();
    IndexSpec spec = TableForms.installed().definitions().decode(in.readBytes()).ready().getFirst();
    Condition condition =
        switch (in.readByte()) {
          case PREFIX -> new Prefix(new TableKey(in.readBytes()));
          case RANGE -> new Range(readKey(in), readKey(in), in.readByte() == 1);
          default -> new Box(readCorners(in, spec.fields().size()));
        };
    return new TableQuery(table, spec, condition);
  }

  private static List<Number> readCorners(Input in, int count) {
    List<Number> corners = new ArrayList<>();
    while (corners.size() < count) {
      boolean isBinary = in.readByte() == 1;
      String text = new String(in.readBytes(), UTF_8);
      corners.add(isBinary ? Double.valueOf(text) : new BigDecimal(text));
    }
    return corners;
  }

  public static void writeKey(Output out, @Nullable TableKey key) {
    out.writeByte(key == null ? 0 : 1);
    if (key != null) {
      write(out, key.bytes());
    }
  }

  public static @Nullable TableKey readKey(Input in) {
    return in.readByte() == 0 ? null : new TableKey(in.readBytes());
  }
}
