package dev.keelson.protocol;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.Arrays;

/**
 * How a connection goes. Each side sends a {@link #preamble}, which ends with its {@link Offer} of
 * versions. The caller sends a {@link Hello} frame right after its own. From then on both speak the
 * newest version that both offered. A client goes on with {@link Call} frames and gets {@link
 * Answer} frames. Up to the hello, nothing ever changes.
 */
public final class Wire {
  /** The magic's last byte. Up to 0.4.0 it was the one version spoken, and no offer followed. */
  private static final byte WITH_OFFER = 7;

  private static final byte[] MAGIC = {'K', 'E', 'E', 'L', 'S', 'O', 'N', WITH_OFFER};

  public static final int MAGIC_BYTES = MAGIC.length;
  public static final int PREAMBLE_BYTES = MAGIC_BYTES + Offer.BYTES;
  public static final Codec<Hello> HELLO = Codec.of(Hello.class);
  public static final Codec<Call> CALL = Codec.of(Call.class);
  public static final Codec<Answer> ANSWER = Codec.of(Answer.class);

  /** How the refusal of a Keelson of another version begins. */
  public static final String OTHER_VERSION = "the other side speaks protocol version ";

  private Wire() {}

  /** With all the versions of this build. */
  public static byte[] preamble() {
    return preamble(Offer.ALL);
  }

  public static byte[] preamble(Offer offer) {
    Output out = new Output();
    out.append(MAGIC, 0, MAGIC_BYTES);
    offer.write(out);
    return out.toArray();
  }

  /**
   * Reads a node's preamble, and returns the version in which this client speaks with it.
   *
   * @throws MalformedException saying why, if there is none
   * @throws ProtocolException instead, if that may pass: a node of the previous release offers
   *     clients an older version until it has learned its cluster's
   */
  public static FormatVersion readNodesPreamble(InputStream in) throws IOException {
    checkMagic(readFully(in, MAGIC_BYTES));
    Offer nodes = Offer.of(readFully(in, Offer.BYTES));
    try {
      return Offer.ALL.clientVersionWith(nodes);
    } catch (MalformedException e) {
      if (nodes.peer().newest() == FormatVersion.OLDEST_WRITTEN.peerProtocol()) {
        throw new ProtocolException(e.getMessage());
      }
      throw e;
    }
  }

  /**
   * Whether a client may send a call right behind its hello, which saves a round trip. It may if
   * the frame fits, and is the same whichever version is then agreed on.
   */
  public static boolean mayPrecedeOffer(Call call, int roomBytes) {
    return Integer.BYTES + CALL.encode(call).length <= roomBytes
        && CALL.isAlikeSince(FormatVersion.OLDEST_WRITTEN, call);
  }

  /** Throws {@link MalformedException}, saying why, unless an offer follows these bytes. */
  public static void checkMagic(byte[] received) {
    int mismatch = Arrays.mismatch(received, MAGIC);
    if (mismatch == MAGIC_BYTES - 1 && received[mismatch] < WITH_OFFER) {
      throw new MalformedException(
          ("%s%d, so it runs Keelson 0.4.0 or earlier, which cannot work with %s. Stop all such"
                  + " nodes, start them with the new release, and then upgrade the workstations")
              .formatted(OTHER_VERSION, received[mismatch], ReleaseNumber.CURRENT));
    } else if (mismatch >= 0) {
      throw new MalformedException("the other side is not Keelson, or only one side uses TLS");
    }
  }

  private static byte[] readFully(InputStream in, int count) throws IOException {
    byte[] bytes = in.readNBytes(count);
    if (bytes.length < count) {
      throw new EOFException("it closed the connection");
    }
    return bytes;
  }
}
