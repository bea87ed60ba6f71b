package dev.keelson.cli.transfer;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells the text that a spreadsheet, in any language, may take for something else. */
public final class SpreadsheetText {
  private static final Set<String> TRUE =
      Set.of(
          "true wahr vrai vero verdadero verdadeiro waar sant sann sand tosi prawda pravda igaz doğru истина"
              .split(" ", -1));
  private static final Set<String> FALSE =
      Set.of(
          "false falsch faux falso onwaar falskt usann falsk epätosi fałsz nepravda hamis yanlış yanliş ложь"
              .split(" ", -1));

  /** A formula or an error, also after blanks or in full-width signs. */
  private static final Pattern FORMULA =
      Pattern.compile("[\\p{Z}\\p{C}]*+[-=+@#\\uFF1D\\uFF0B\\uFF0D\\uFF20]");

  /** Its letters are too few for a month, or its number is neither a day nor a year. */
  private static final Pattern TAG =
      Pattern.compile("[A-Za-z]{1,2}[-_]?\\d|[A-Za-z]+[-_]?(?!(19|20)\\d\\d\\b)\\d{3}");

  private static final Pattern CENTS = Pattern.compile("[.,]\\d\\d\\z");
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}]{3,}");

  /** A weekday and a month, or a currency. */
  private static final int MOST_WORDS_OF_A_VALUE = 2;

  private SpreadsheetText() {}

  /** Whether a spreadsheet may read it as a value or formula, or may have written it for one. */
  public static boolean isAmbiguous(String text) {
    return FORMULA.matcher(text).lookingAt() || flagIn(text).isPresent() || isLikeANumber(text);
  }

  /** True or false, which a spreadsheet writes in its own language. */
  public static Optional<Boolean> flagIn(String text) {
    String word = text.strip().toLowerCase(Locale.ROOT);
    return TRUE.contains(word) || FALSE.contains(word)
        ? Optional.of(TRUE.contains(word))
        : Optional.empty();
  }

  /** Any text with a digit, unless it is a sentence or a tag such as P-17. */
  private static boolean isLikeANumber(String text) {
    return text.chars().anyMatch(Character::isDigit)
        && WORD.matcher(text).results().count() <= MOST_WORDS_OF_A_VALUE
        && !(TAG.matcher(text).lookingAt() && !CENTS.matcher(text).find());
  }
}
