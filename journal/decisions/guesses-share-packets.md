# Guesses share packets

**This still holds.** Guesses that come behind another call leave with its answer, and a miss takes a few guesses into its own fetch. [The requests were counted first](../measurements/why-each-request-is-sent.md).
