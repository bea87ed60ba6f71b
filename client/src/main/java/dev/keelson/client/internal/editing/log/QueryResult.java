package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.table.TableKey;
import dev.keelson.client.internal.table.TableQuery;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What an edit was given by a query whose index only gave candidates. Changes to what the query
 * read are no clash while it still has this result.
 *
 * @param last the last key that the body took, or null if it took the whole result
 * @param digest of what it took, without the members whose values were not the committed ones
 * @param seesEdits whether earlier edits' writes were among those. A nested read sees none
 * @param ownMembers the committed members that it met, and that its own body had written before
 * @param candidates the committed members that only such queries read
 */
public record QueryResult(
    TableQuery query,
    @Nullable TableKey last,
    long digest,
    boolean seesEdits,
    ObjectSet ownMembers,
    List<Scan> scans,
    ObjectSet candidates) {
  /** A position in {@link IndexUse#scanned} of the tree with this root. */
  public record Scan(long root, int position) {}

  void write(Output out) {
    query.write(out);
    TableQuery.writeKey(out, last);
    out.writeFixedLong(digest);
    out.writeByte(seesEdits ? 1 : 0);
    out.writeVarLong(ownMembers.toArray().length);
    ownMembers.forEach(out::writeVarLong);
    out.writeVarLong(scans.size());
    for (Scan scan : scans) {
      out.writeVarLong(scan.root);
      out.writeVarLong(scan.position);
    }
    candidates.forEach(out::writeVarLong);
  }

  static QueryResult read(Input in) {
    TableQuery query = TableQuery.read(in);
    TableKey last = TableQuery.readKey(in);
    long digest = in.readFixedLong();
    boolean seesEdits = in.readByte() == 1;
    ObjectSet own =
        ObjectSet.of(LongStream.range(0, in.readVarLong()).map(i -> in.readVarLong()).toArray());
    List<Scan> scans = new ArrayList<>();
    for (long left = in.readVarLong(); left > 0; left--) {
      scans.add(new Scan(in.readVarLong(), in.readBelow(Integer.MAX_VALUE)));
    }
    LongStream.Builder candidates = LongStream.builder();
    while (in.remaining() > 0) {
      candidates.add(in.readVarLong());
    }
    return new QueryResult(
        query, last, digest, seesEdits, own, scans, ObjectSet.of(candidates.build().toArray()));
  }
}
