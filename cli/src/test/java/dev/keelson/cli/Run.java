package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;

/** One run of the {@code keelson} command, in this process. */
record Run(int exitCode, String out, String err) {
  /** Runs it with these arguments, of which a list stands for its elements. */
  static Run keelson(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(
                Stream.of(arguments)
                    .flatMap(one -> one instanceof List<?> list ? list.stream() : Stream.of(one))
                    .map(String::valueOf)
                    .toArray(String[]::new));
    return new Run(exitCode, out.toString(), err.toString());
  }

  /** Returns the output. */
  String succeeds() {
    return exitsWith(0);
  }

  String exitsWith(int expected) {
    assertThat(exitCode).as("%s%s", out, err).isEqualTo(expected);
    return out;
  }

  /** The last line of standard error, after any progress, says what went wrong. */
  void failsWith(String words) {
    assertThat(exitCode).as("%s%s", out, err).isIn(1, 2);
    assertThat(err.lines().toList().getLast()).startsWith("keelson: ").contains(words);
    assertThat(err).doesNotContain("Unexpected", "\tat ");
  }
}
