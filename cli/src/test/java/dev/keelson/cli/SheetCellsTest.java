package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import dev.keelson.testkit.TestDatabase;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sheet's cell is untouched, plainly changed, or refused. */
class SheetCellsTest {
  record Plate(String code, long serial, double kg, float area, boolean approved, int stock) {}

  private static final Plate BOW = new Plate("A", 1_767_225_600_123L, 10.26, 2.7f, false, 7);
  private static final Plate STERN = new Plate("DN\tPN", 5, 20.5, 8.5f, false, 4321);

  @TempDir Path folder;
  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson db = Keelson.of(database.connect());
  final String cluster = "--cluster=" + String.join(",", database.options().addresses());
  List<Ref<Plate>> plates;
  Path file;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "1767225600123|1767225600000|serial: 1767225600123 -> 1767225600000",
        "10.26|'10.3|kg: 10.26 -> 10.3",
        "10.26|10.2|kg: 10.26 -> 10.2",
        "8.5|2.7|area: 8.5 -> 2.7",
        "2.7,false|2.7,WAHR|approved: false -> true",
        "2.7,false|2.7,VRAI|approved: false -> true",
        "\"A\"|P-18|code: \"A\" -> \"P-18\"",
        "\"A\"|'5 kr|code: \"A\" -> \"5 kr\"",
      })
  void aPlainChangeIsStored(String old, String edit, String listed) throws IOException {
    query(List.of(BOW, STERN));
    edit(text -> text.replace(old, edit));
    assertThat(apply().succeeds()).contains(listed, "stored 1 changed");
    db.write(tx -> plates.forEach(tx::delete));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "false,7|false,\"7,000\"|thousands",
        "10.26|10.3|number format",
        "10.26|10|number format",
        "\"'1767225600123\"|1.76723E+12|apostrophe",
        "\"'1767225600123\"|4000123412341230|apostrophe",
        "8.5|3.33333333333333|floats",
        "\"A\"|7519|apostrophe",
        "\"A\"|1.23456789012346E+017|apostrophe",
        "\"A\"|03/05/27|apostrophe",
        "\"A\"|Mar-05|apostrophe",
        "\"A\"|$5.00|apostrophe",
        "\"A\"|Err:502|apostrophe",
        "\"A\"|#¡VALOR!|apostrophe",
        "\"A\"|WAHR|apostrophe",
        "`DN\tPN`|DNPN|tabs",
      })
  void whatASpreadsheetMayHaveMadeIsRefused(String old, String edit, String words)
      throws IOException {
    query(List.of(BOW, STERN));
    edit(text -> text.replace(old, edit));
    assertRefused(words);
  }

  @ParameterizedTest
  @CsvSource({"99999999999.99", "-99999999999.5"})
  void aFractionThatWouldRoundToTwelveDigitsIsUntouched(double kg) {
    query(List.of(new Plate("A", 1, kg, 1, true, 1)));
    assertThat(apply().succeeds()).contains("No cell");
  }

  @Test
  void aFileThatEndsInACellIsRefused() throws IOException {
    query(List.of(BOW, STERN));
    edit(text -> text.substring(0, text.indexOf(",4321") + 3));
    assertRefused("cut short");
  }

  @Test
  void aColumnThatTheQueryLackedIsRefused() throws IOException {
    query(List.of(new Plate("", 1, 1, 1, true, 1), BOW), "--select=kg");
    edit(text -> text.replace("\r", ",\r").replace("\"kg\",", "\"kg\",code"));
    assertRefused("no column \"code\"");
  }

  @Test
  void aCellThatIsTypedBackAfterAnUpdateIsRefused() throws IOException {
    query(List.of(BOW, STERN));
    edit(text -> text.replace("10.26", "99.5"));
    apply().succeeds();
    edit(text -> text.replace("99.5", "10.26").replace("20.5", "99.5"));
    assertRefused("by your update");
  }

  @Test
  void theHeadingsMayBeSortedOrStandBelowATitle() throws IOException {
    query(List.of(BOW, STERN));
    List<String> rows = new ArrayList<>(Files.readString(file).substring(1).lines().toList());
    Collections.reverse(rows);
    rows.addFirst("Plates of hull 12,,");
    Files.write(file, rows);
    edit(text -> text.replace("20.5", "21.5"));
    assertThat(apply().succeeds()).contains("kg: 20.5 -> 21.5", "stored 1 changed");
  }

  @Test
  void aWholeNumberAmongFractionsMayBecomeOne() throws IOException {
    record Fraction(double kg) {}
    Table<Fraction> table = db.update(tx -> tx.createTable(Fraction.class));
    db.write(tx -> Stream.of(12.5, 40.0).forEach(kg -> table.create(tx, new Fraction(kg))));
    db.write(tx -> tx.raw().setRoot("parts", table.id()));
    Path lines = folder.resolve("parts.jsonl");
    keelson("export", "--root=parts", lines, cluster).succeeds();
    Files.writeString(
        lines, Files.readString(lines).replace(":40.0", ":40").replace("\"parts\"", "\"whole\""));
    keelson("import", lines, cluster).succeeds();
    file = folder.resolve("whole.csv");
    keelson("query", "whole", "--csv", file, cluster).succeeds();
    edit(text -> text.replace(",,40\r", ",,41.5\r"));
    assertThat(apply().succeeds()).contains("kg: 40 -> 41.5");
  }

  /** The numbers are LibreOffice's for English, German and Swedish. */
  @ParameterizedTest
  @CsvSource({"1033, false", "1031, true", "1053, true"})
  void libreOfficeChangesNoUntouchedCell(int language, boolean hasDecimalComma) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(programs -> Files.isExecutable(Path.of(programs, "soffice"))),
        "LibreOffice is not installed");
    List<String> codes =
        List.of("007", "5 kr", "R$ 5", "Mon 3/5/27", "Mrz 5", "MAR1", "P-17", "E5", "1/2", "wahr");
    Random random = new Random(language);
    query(
        IntStream.range(0, 2000)
            .mapToObj(
                i ->
                    new Plate(
                        codes.get(i % codes.size()),
                        random.nextLong() >> random.nextInt(64),
                        random.nextGaussian() * Math.pow(10, random.nextInt(-30, 30)),
                        (float) (random.nextGaussian() * Math.pow(10, random.nextInt(-9, 14))),
                        random.nextBoolean(),
                        random.nextInt()))
            .toList(),
        "--decimal-comma=" + hasDecimalComma);
    String filter =
        "Text - txt - csv (StarCalc):44,34,76,1,,%d,false,true,true".formatted(language);
    var office =
        new ProcessBuilder(
                "soffice",
                "-env:UserInstallation=" + folder.resolve("profile").toUri(),
                "--headless",
                "--infilter=" + filter,
                "--convert-to",
                "csv:" + filter,
                "--outdir",
                folder.resolve("saved").toString(),
                file.toString())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("office.log").toFile());
    assertThat(office.start().waitFor()).isZero();
    file = folder.resolve("saved").resolve(file.getFileName());
    assertThat(apply().succeeds()).contains("No cell");
  }

  private void query(List<Plate> values, String... options) {
    Table<Plate> table = db.update(tx -> tx.createTable(Plate.class));
    plates = db.update(tx -> values.stream().map(value -> table.create(tx, value)).toList());
    file = folder.resolve("plates.csv");
    keelson("query", table.id(), "--csv", file, cluster, List.of(options)).succeeds();
  }

  private void edit(UnaryOperator<String> change) throws IOException {
    String text = Files.readString(file);
    assertThat(change.apply(text)).isNotEqualTo(text);
    Files.writeString(file, change.apply(text));
  }

  private Run apply() {
    return keelson("update", file, "--apply", cluster);
  }

  private void assertRefused(String words) {
    long newest = db.history().newest();
    Run run = apply();
    run.exitsWith(1);
    assertThat(run.err()).contains(words);
    assertThat(db.history().newest()).isEqualTo(newest);
  }
}
