package dev.keelson.client.internal.txn;

import dev.keelson.protocol.TxId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A commit's id together with its database's identity, as applications store and pass it on. */
public record Doubt(long identity, TxId id) {
  private static final Pattern FORM =
      Pattern.compile("k1-([0-9a-f]{1,16})-([0-9a-f]{1,16})-(\\d{1,4})-(\\d{1,18})");

  public static Doubt parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "\"" + text + "\" is not a transaction id from an InDoubtException");
    }
    return new Doubt(
        Long.parseUnsignedLong(parts.group(1), 16),
        new TxId(
            Long.parseUnsignedLong(parts.group(2), 16),
            Integer.parseInt(parts.group(3)),
            Long.parseLong(parts.group(4))));
  }

  public String text() {
    return String.format(
        Locale.ROOT, "k1-%x-%x-%d-%d", identity, id.client(), id.lane(), id.sequence());
  }
}
