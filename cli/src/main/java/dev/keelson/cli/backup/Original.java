package dev.keelson.cli.backup;

import dev.keelson.protocol.Reply;
import dev.keelson.server.ledger.RestoreSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A database that a restored one came from: the one that was backed up, the one that this was
 * restored from, and so on. The restored one keeps them as its source, in words for the operator.
 *
 * @param commitNumber its last commit that the backup holds
 * @param addresses where its nodes ran at the backup, if the backup says
 * @param nodes their numbers, if the backup says, and the restored one has the same authority
 * @param epochEnds by epoch, its last commit that the backup holds. It has only the latest epochs
 *     with commits, and none if the backup does not say.
 */
public record Original(
    long database,
    long commitNumber,
    List<String> addresses,
    List<Integer> nodes,
    Map<Long, Long> epochEnds) {
  private static final Pattern TEXT =
      Pattern.compile(
          "database (\\p{XDigit}{16}) as of commit (\\d{1,18}).*?(?:, which ran at (.*))?");

  // Notes within the text, which the operator is not shown.
  private static final Pattern NODE = Pattern.compile(" \\[node (\\d{1,9})]");
  private static final Pattern EPOCH =
      Pattern.compile(" \\[epoch (\\p{XDigit}{16}) to (\\d{1,18})]");

  /** A node that lags by more epochs than this is taken to have another history. */
  private static final int MAX_EPOCHS = 16;

  private static final String RAN_AT = ", which ran at ";
  private static final String EARLIER = RestoreSource.EARLIER;

  /** A database keeps only a brief source, so past this length the earliest are left out. */
  private static final int MAX_CHARS = 1 << 15;

  /** Nodes' numbers mean something only to a cluster with the same authority. */
  static String sourceOf(Preamble backup, boolean sameAuthority) {
    Section.Header header = backup.header();
    Section.Members members = backup.members();
    List<String> addresses = members.addresses();
    String source =
        String.format(
            Locale.ROOT,
            "database %016x as of commit %d, backed up %s%s%s%s",
            header.database(),
            header.commitNumber(),
            backup.taken(),
            notesOn(backup),
            addresses.isEmpty() ? "" : RAN_AT + String.join(", ", addresses),
            members.source().isEmpty() ? "" : EARLIER + members.source());
    while (source.length() > MAX_CHARS && source.contains(EARLIER)) {
      source = source.substring(0, source.lastIndexOf(EARLIER));
    }
    return sameAuthority ? source : NODE.matcher(source).replaceAll("");
  }

  private static String notesOn(Preamble backup) {
    List<String> notes = new ArrayList<>();
    long end = backup.header().commitNumber();
    for (Reply.Described.Epoch epoch : backup.past().epochs().reversed()) {
      if (epoch.startNumber() < end && notes.size() < MAX_EPOCHS) {
        notes.add(String.format(Locale.ROOT, " [epoch %016x to %d]", epoch.epoch(), end));
        end = epoch.startNumber();
      }
    }
    backup.members().nodes().forEach(node -> notes.add(" [node " + node + "]"));
    return String.join("", notes);
  }

  /** A source as the operator is shown it. */
  public static String inWords(String source) {
    for (Pattern note : List.of(NODE, EPOCH, PromotionNotes.NOTE)) {
      source = note.matcher(source).replaceAll("");
    }
    return source;
  }

  /** Those on the database itself. Its backup may have brought along its originals' too. */
  public static PromotionNotes promotionNotesIn(String source) {
    return PromotionNotes.in(headOf(source));
  }

  public static String withPromotionNotes(String source, PromotionNotes notes) {
    String head = headOf(source);
    return PromotionNotes.NOTE.matcher(head).replaceAll("")
        + notes.text()
        + source.substring(head.length());
  }

  /** What a source says of the latest backup, up to the end of its notes. */
  private static String headOf(String source) {
    return source.split(RAN_AT + "|" + EARLIER, 2)[0];
  }

  public static List<Long> databasesIn(String source) {
    return in(source).stream().map(Original::database).toList();
  }

  /**
   * Whether the backup holds every commit in a log of this database. Numbers alone do not tell,
   * since they are used again after an operator has vouched for a node that lagged.
   */
  public boolean covers(long lastCommit, List<Reply.Described.Epoch> epochs) {
    for (Reply.Described.Epoch epoch : epochs.reversed()) {
      if (epoch.startNumber() < lastCommit && !epochEnds.isEmpty()) {
        return lastCommit <= epochEnds.getOrDefault(epoch.epoch(), 0L);
      }
    }
    return lastCommit <= commitNumber;
  }

  /** Whether a source names this backup. A node may have joined between two of its parts. */
  static boolean isSameBackup(String source, Preamble backup) {
    String other = sourceOf(backup, false);
    return inWords(source).split(RAN_AT, 2)[0].equals(inWords(other).split(RAN_AT, 2)[0]);
  }

  /** Those that a restored database's source names, latest first. */
  public static List<Original> in(String source) {
    return Stream.of(source.split(EARLIER, -1))
        .map(TEXT::matcher)
        .filter(Matcher::matches)
        .map(
            text ->
                new Original(
                    HexFormat.fromHexDigitsToLong(text.group(1)),
                    Long.parseLong(text.group(2)),
                    text.group(3) == null ? List.of() : List.of(text.group(3).split(", ")),
                    NODE.matcher(text.group())
                        .results()
                        .map(note -> Integer.valueOf(note.group(1)))
                        .toList(),
                    epochEndsIn(text.group())))
        .toList();
  }

  private static Map<Long, Long> epochEndsIn(String text) {
    return EPOCH
        .matcher(text)
        .results()
        .collect(
            Collectors.toMap(
                note -> HexFormat.fromHexDigitsToLong(note.group(1)),
                note -> Long.valueOf(note.group(2))));
  }
}
