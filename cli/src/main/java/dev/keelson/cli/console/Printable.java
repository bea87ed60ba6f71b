package dev.keelson.cli.console;

import java.util.stream.Collectors;

/** Keeps one user's text from faking a line of another's output, or steering their terminal. */
public final class Printable {
  private Printable() {}

  /** The text with a question mark for each control or formatting character. */
  public static String printable(String text) {
    return printable(text, "?");
  }

  public static String printable(String text, String substitute) {
    return text.codePoints()
        .mapToObj(each -> isPrintable(each) ? Character.toString(each) : substitute)
        .collect(Collectors.joining());
  }

  static boolean isPrintable(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR,
          Character.SURROGATE ->
          false;
      default -> true;
    };
  }
}
