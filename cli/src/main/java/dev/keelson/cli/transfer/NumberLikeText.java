package dev.keelson.cli.transfer;

import java.time.Month;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells text that a spreadsheet, in any language, could read as a number, a date or a time. */
final class NumberLikeText {
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}]+");

  /**
   * The words that go between the digits: an exponent, AM and PM, ISO 8601's, and those of dates.
   */
  private static final Set<String> JOINERS =
      Set.of(
          "e", "a", "p", "m", "am", "pm", "t", "z", "de", "г", "年", "月", "日", "時", "时", "分", "秒",
          "년", "월", "일");

  /** Roman numerals, which some languages use for months, are left out: they are common in tags. */
  private static final Set<String> MONTHS =
      Stream.of(Locale.getISOLanguages())
          .map(Locale::of)
          .flatMap(NumberLikeText::monthsIn)
          .flatMap(NumberLikeText::wordsOf)
          .filter(Pattern.compile("[ivx]+|[a-z]").asMatchPredicate().negate())
          .collect(Collectors.toUnmodifiableSet());

  private NumberLikeText() {}

  /** Whether it has a digit and only such words, and has a month or begins with no letter. */
  static boolean matches(String text) {
    if (text.chars().noneMatch(Character::isDigit)) {
      return false;
    }
    return wordsOf(text).allMatch(word -> MONTHS.contains(word) || JOINERS.contains(word))
        && (!WORD.matcher(text).lookingAt() || wordsOf(text).anyMatch(MONTHS::contains));
  }

  private static Stream<String> monthsIn(Locale language) {
    List<TextStyle> styles =
        List.of(
            TextStyle.FULL, TextStyle.FULL_STANDALONE, TextStyle.SHORT, TextStyle.SHORT_STANDALONE);
    return Stream.of(Month.values())
        .flatMap(month -> styles.stream().map(style -> month.getDisplayName(style, language)));
  }

  private static Stream<String> wordsOf(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT)).results().map(MatchResult::group);
  }
}
