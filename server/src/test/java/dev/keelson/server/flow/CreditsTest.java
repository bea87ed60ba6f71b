package dev.keelson.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.flow.Credits.Account;
import dev.keelson.server.flow.Credits.Claim;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CreditsTest {
  private static final long MB = 1 << 20;

  private final Credits credits =
      new Credits(new Credits.Limit(1000, 500), new Credits.Limit(4 * MB, 2 * MB));
  private final StringBuilder order = new StringBuilder();
  private final ArrayDeque<Claim> granted = new ArrayDeque<>();

  @Test
  void smallAndBulkClaimsDoNotWaitForEachOther() {
    ask('a', credits.newAccount(), 4 * MB, 2);
    credits.grant();
    assertThat(credits.newAccount().tryTake(500)).isNotNull();
    ask('b', credits.newAccount(), 600, 1);
    releaseOldest();
    assertThat(order).hasToString("aa");
  }

  @Test
  void anAccountAtItsShareHoldsUpNobody() {
    ask('a', credits.newAccount(), MB, 5);
    credits.grant();
    assertThat(order).hasToString("aa");
    assertThat(credits.isContended()).isFalse();
    assertThat(credits.newAccount().tryTake(MB)).isNotNull();
  }

  @Test
  void aClaimLargerThanTheBudgetGoesAloneAndIsNotPassed() {
    ask('a', credits.newAccount(), MB, 1);
    ask('B', credits.newAccount(), 16 * MB, 1);
    ask('c', credits.newAccount(), MB, 1);
    credits.grant();
    assertThat(credits.newAccount().tryTake(MB)).as("spare credit").isNull();
    releaseOldest();
    assertThat(order).hasToString("aB");
    releaseOldest();
    assertThat(order).hasToString("aBc");
  }

  @Test
  void aNewcomerPassesStandingBacklogsButDoesNotStarveThem() {
    for (char name = 'a'; name <= 'h'; name++) {
      ask(name, credits.newAccount(), MB, 100);
    }
    for (int i = 0; i < 40; i++) {
      releaseOldest();
    }
    order.setLength(0);
    for (int i = 0; i < 3; i++) {
      ask('N', credits.newAccount(), MB, 1);
    }
    for (int i = 0; i < 7; i++) {
      releaseOldest();
    }
    assertThat(order).matches("[a-h]?N[a-h]N[a-h]N[a-h]+");
  }

  @Test
  void aWithdrawnClaimIsNeverGrantedAndGivesUpItsTurn() {
    ask('a', credits.newAccount(), MB, 1);
    Claim withdrawn = credits.newAccount().await(4 * MB, () -> order.append('X'));
    ask('b', credits.newAccount(), MB, 1);
    credits.grant();
    withdrawn.release();
    withdrawn.release();
    credits.grant();
    assertThat(order).hasToString("ab");
    assertThat(credits.waitingClaims()).isZero();
  }

  @Test
  void roomIsThatOfTheBudgetWhichAClaimWouldUse() {
    Account account = credits.newAccount();
    assertThat(account.room()).isEqualTo(4 * MB);
    account.take(MB);
    assertThat(account.room()).isEqualTo(MB);
    account.take(MB);
    account.take(100);
    assertThat(account.room()).isEqualTo(400);
  }

  @Test
  void everyClaimIsGrantedWithinTheTotalWhateverTheOrder() {
    SplittableRandom random = new SplittableRandom(1);
    List<Account> accounts = new ArrayList<>();
    while (accounts.size() < 6) {
      accounts.add(credits.newAccount());
    }
    int asked = 0;
    while (asked < 5000 || credits.usedBytes() > 0) {
      if (asked < 5000 && random.nextBoolean()) {
        ask('x', accounts.get(random.nextInt(6)), random.nextLong(MB / 4, 3 * MB), 1);
        asked++;
        credits.grant();
      } else {
        releaseOldest();
      }
      assertThat(credits.usedBytes()).isBetween(0L, 4 * MB);
    }
    assertThat(order).hasSize(asked);
  }

  private void ask(char name, Account account, long bytes, int times) {
    for (int i = 0; i < times; i++) {
      Claim[] claim = new Claim[1];
      claim[0] =
          account.await(
              bytes,
              () -> {
                order.append(name);
                granted.add(claim[0]);
              });
    }
  }

  private void releaseOldest() {
    if (!granted.isEmpty()) {
      granted.remove().release();
    }
    credits.grant();
  }
}
