package dev.keelson.client.internal.draft;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.Set;

/**
 * The objects that a {@link Draft} read and wrote.
 *
 * @param writes in ascending order of id
 * @param versions pairs of an id and a number, for the committed objects that it read. The read is
 *     stale once the object has a later version.
 * @param readUnsaved the objects that it read, wrote or referred to as an earlier edit had left
 *     them
 * @param nodes the nodes of indexes that it only passed through. It rests on entries, not on these.
 * @param restsOn the serial numbers of the earlier edits whose work it used
 * @param newestRead the newest committed version that it read. It fits no earlier commit.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Footprint(
    long snapshot,
    List<Write> writes,
    ObjectSet created,
    long[] versions,
    ObjectSet readUnsaved,
    ObjectSet nodes,
    Set<Long> restsOn,
    long newestRead,
    String message) {}
