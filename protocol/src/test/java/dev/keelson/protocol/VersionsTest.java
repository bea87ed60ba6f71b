package dev.keelson.protocol;

import static dev.keelson.protocol.FormatVersion.NEWEST;
import static dev.keelson.protocol.FormatVersion.V0_1;
import static dev.keelson.protocol.FormatVersion.V0_2;
import static dev.keelson.protocol.FormatVersion.V0_4;
import static dev.keelson.protocol.FormatVersion.V0_5;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

public class VersionsTest {
  /** A message type as its first release declared it. */
  public sealed interface Then {
    @Tag(1)
    record Order(long id, Then.Kind kind) implements Then {}

    enum Kind {
      PLATE,
      PIPE
    }
  }

  /** The same after some releases. */
  public sealed interface Now {
    @Tag(1)
    record Order(
        long id,
        @Since(value = V0_2, orElse = 3) int copies,
        Now.Kind kind,
        @Since(V0_4) Terms terms,
        @Since(value = V0_5, droppable = true) String hint)
        implements Now {}

    @Tag(2)
    @Since(V0_5)
    record Cancel(long id) implements Now {}

    record Terms(boolean urgent, List<String> yards, @Nullable String payer) {}

    enum Kind {
      PLATE,
      PIPE,
      @Since(V0_4)
      VALVE
    }
  }

  public record NoDefault(@Since(V0_5) Now inner) {}

  public record Shrunk(@Since(value = V0_2, droppable = true) @Until(V0_5) String yard, long id) {}

  @OpenEnded
  public record Note(long id) {}

  @OpenEnded
  public record LaterNote(
      long id, @Since(V0_4) String yard, @Since(value = V0_5, orElse = 3) int copies) {}

  @OpenEnded
  public record GrownInside(@Since(V0_5) String yard, long id) {}

  public record Notes(List<Note> all) {}

  private static final Codec<Then> THEN = Codec.of(Then.class);
  private static final Codec<Now> NOW = Codec.of(Now.class);
  private static final Now.Terms USUAL = new Now.Terms(false, List.of(), null);
  private static final Now PLAIN = new Now.Order(7, 3, Now.Kind.PIPE, USUAL, "");

  @Test
  void anEarlierVersionIsWhatTheEarlierDeclarationGave() {
    byte[] old = THEN.encode(new Then.Order(7, Then.Kind.PIPE));
    assertThat(NOW.at(V0_1).layout()).isEqualTo(THEN.layout());
    assertThat(NOW.at(V0_1).encode(PLAIN)).isEqualTo(old);
    assertThat(NOW.at(V0_1).decode(old)).isEqualTo(PLAIN);
    assertThat(NOW.at(NEWEST)).isSameAs(NOW);
    assertThat(THEN.at(V0_1)).isSameAs(THEN);
  }

  @Test
  void onlyAdviceIsDropped() {
    Now hinted = new Now.Order(7, 3, Now.Kind.PIPE, USUAL, "soon");
    assertThat(NOW.at(V0_4).decode(NOW.at(V0_4).encode(hinted))).isEqualTo(PLAIN);
    assertThat(NOW.decode(NOW.encode(hinted))).isEqualTo(hinted);
  }

  @Test
  void whatAVersionLacksIsRefusedByNameAndLeavesNoBytes() {
    Now.Terms urgent = new Now.Terms(true, List.of(), null);
    assertLacks(
        V0_1, new Now.Order(7, 0, Now.Kind.PIPE, USUAL, ""), "Order.copies needs Keelson 0.2.0");
    assertLacks(
        V0_2, new Now.Order(7, 3, Now.Kind.PIPE, urgent, ""), "Order.terms needs Keelson 0.4.0");
    assertLacks(V0_2, new Now.Order(7, 3, Now.Kind.VALVE, USUAL, ""), "VALVE needs Keelson 0.4.0");
    assertLacks(V0_4, new Now.Cancel(7), "Cancel needs Keelson 0.5.0");
    assertThatThrownBy(() -> NOW.at(V0_4).decode(NOW.encode(new Now.Cancel(7))))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void onlyWhatNoLaterVersionChangedCanBeSentBeforeOneIsAgreedOn() {
    assertThat(THEN.isAlikeSince(V0_1, new Then.Order(7, Then.Kind.PIPE))).isTrue();
    assertThat(NOW.isAlikeSince(V0_5, PLAIN)).isTrue();
    assertThat(NOW.isAlikeSince(V0_4, PLAIN)).isFalse();
    assertThat(NOW.isAlikeSince(V0_4, new Now.Cancel(7))).isFalse();
  }

  @Test
  void aComponentWithoutADefaultIsAMistake() {
    assertThatThrownBy(() -> Codec.of(NoDefault.class).at(V0_4))
        .hasMessageContaining("NoDefault.inner has no default");
  }

  @Test
  void aRemovedComponentIsInTheVersionsThatHadIt() {
    Codec<Shrunk> codec = Codec.of(Shrunk.class);
    for (FormatVersion version : FormatVersion.values()) {
      boolean hasIt = version == V0_2 || version == V0_4;
      byte[] bytes = codec.at(version).encode(new Shrunk("Kiel", 7));
      assertThat(bytes).hasSize(hasIt ? 6 : 1);
      assertThat(codec.at(version).decode(bytes)).isEqualTo(new Shrunk(hasIt ? "Kiel" : "", 7));
    }
  }

  @Test
  void anOpenEndedRecordIsReadByEarlierAndLaterReleases() {
    Codec<Note> earlier = Codec.of(Note.class);
    Codec<LaterNote> later = Codec.of(LaterNote.class);
    LaterNote whole = new LaterNote(7, "Kiel", 5);
    assertThat(later.decode(later.encode(whole))).isEqualTo(whole);
    assertThat(earlier.decode(later.encode(whole))).isEqualTo(new Note(7));
    assertThat(later.decode(earlier.encode(new Note(7)))).isEqualTo(new LaterNote(7, "", 3));
    assertThatThrownBy(() -> later.decode(later.encode(whole), 0, 3))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> Codec.of(GrownInside.class)).hasMessageContaining("at its end");
    assertThatThrownBy(() -> Codec.of(Notes.class)).hasMessageContaining("open-ended");
  }

  @Test
  void storedBytesNameTheirVersion() {
    StoredCodec<Now> stored = StoredCodec.of(Now.class, V0_1);
    assertThat(stored.decode(THEN.encode(new Then.Order(7, Then.Kind.PIPE)))).isEqualTo(PLAIN);
    for (FormatVersion version : FormatVersion.values()) {
      assertThat(stored.decode(stored.encode(PLAIN, version, new Output()))).isEqualTo(PLAIN);
    }
    byte[] later = stored.encode(PLAIN);
    later[0]++;
    assertThatThrownBy(() -> stored.decode(later))
        .isInstanceOf(NewerFormatException.class)
        .hasMessageContaining("run the newer release");
  }

  @Test
  void twoSidesAgreeOnTheNewestThatBothOfferOrSayWhichToUpgrade() {
    Offer.Range wider = new Offer.Range(7, 99);
    Offer.Range later = new Offer.Range(98, 99);
    assertThat(Offer.ALL.clientVersionWith(new Offer(wider, later)).clientProtocol())
        .isEqualTo(NEWEST.clientProtocol());
    assertThatThrownBy(() -> Offer.ALL.peerVersionWith(new Offer(wider, later)))
        .hasMessageContainingAll("version 98 to 99", "Upgrade this side");
    assertThatThrownBy(() -> new Offer(later, later).clientVersionWith(Offer.ALL))
        .hasMessageContaining("Upgrade the other side");
    assertThat(Offer.of(Wire.preamble(new Offer(wider, later)))).isEqualTo(new Offer(wider, later));
  }

  @Test
  void aNodeOfThePreviousReleaseThatKnowsNoClusterYetIsWorthTryingAgain() {
    byte[] preamble = Wire.preamble(new Offer(new Offer.Range(7, 7), new Offer.Range(7, 8)));
    assertThatThrownBy(() -> Wire.readNodesPreamble(new ByteArrayInputStream(preamble)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Upgrade the other side");
  }

  @Test
  void releasesAreOrderedByNumber() {
    assertThat(ReleaseNumber.parse("0.9.3")).isLessThan(ReleaseNumber.parse("0.10"));
    assertThat(ReleaseNumber.parse("1.2-SNAPSHOT")).hasToString("1.2.0");
    assertThatThrownBy(() -> ReleaseNumber.parse("latest")).hasMessageContaining("like 0.5");
    assertThat(ReleaseNumber.CURRENT).isGreaterThanOrEqualTo(ReleaseNumber.parse(NEWEST.release()));
  }

  private static void assertLacks(FormatVersion version, Now value, String message) {
    Output out = new Output();
    out.writeByte(1);
    assertThatThrownBy(() -> NOW.at(version).writeFrame(value, out))
        .isInstanceOf(NotInVersionException.class)
        .hasMessageContaining(message);
    assertThat(out.size()).isOne();
  }
}
