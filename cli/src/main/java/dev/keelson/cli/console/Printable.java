package dev.keelson.cli.console;

/** Keeps one user's text from faking a line of another's output, or steering their terminal. */
public final class Printable {
  private Printable() {}

  /** The text with a question mark for each control or formatting character. */
  public static String printable(String text) {
    return printable(text, "?");
  }

  public static String printable(String text, String substitute) {
    return text.replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", substitute);
  }
}
