package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.cbor.PackageVersion;
import java.io.File;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application whose build pins an older Jackson, as a framework's does. */
class OlderJacksonTest {
  record Plate(String name, BigDecimal weight, Set<BigInteger> marks) {}

  record Gauge(BigInteger n) {}

  @Test
  void longNumbersAndAnyTextAreStoredAndRead(@TempDir Path folder) throws Exception {
    String older = Path.of("target", "older-jackson").toAbsolutePath() + File.separator + "*";
    Programs.runOn(
        older + File.pathSeparator + System.getProperty("java.class.path"),
        System.getProperty("java.home"),
        Workstation.class.getName(),
        "",
        folder);
  }

  static final class Workstation {
    private Workstation() {}

    public static void main(String[] args) {
      assertThat(PackageVersion.VERSION.getMinorVersion()).isLessThan(20);
      BigDecimal third = BigDecimal.ONE.divide(BigDecimal.valueOf(-3), MathContext.DECIMAL128);
      Plate plate = new Plate("Spant \uFFFD 12", third, Set.of(third.unscaledValue()));
      try (Keelson db = Keelson.connect(args[1])) {
        Ref<Plate> ref = db.update(tx -> tx.create(plate));
        db.write(tx -> tx.modify(ref, same -> same));
        assertThat(db.<Plate>read(tx -> tx.get(ref))).isEqualTo(plate);
      }

      // Another program's map of no stated length is read by Jackson.
      String gauge = "d94b458301654761756765" + "bf616e%sff";
      byte[] small = HexFormat.of().parseHex(gauge.formatted("20"));
      byte[] big = HexFormat.of().parseHex(gauge.formatted("c349010000000000000000"));
      assertThat(ObjectCodecTest.decode(Gauge.class, small).n()).isEqualTo(-1);
      assertThatThrownBy(() -> ObjectCodecTest.decode(Gauge.class, big))
          .hasMessageContaining("Jackson 2.20");
      assertThat(fieldOf(gauge.formatted("f6")).isNull()).isTrue();
      assertThat(Document.isEmptyNumber(fieldOf(gauge.formatted("f6")))).isFalse();
      assertThat(Document.isEmptyNumber(fieldOf(gauge.formatted("f7")))).isTrue();
    }

    private static JsonNode fieldOf(String hex) {
      return Document.decode(HexFormat.of().parseHex(hex)).fields().get("n");
    }
  }
}
