# A resumed import ignored its area

**Found by** an independent model tester.

**How it showed.** `import --area ferry` was killed, and `import --area navy` stored everything in the ferry's area.

**Cause.** A journal was matched by its file alone, and its pages were used again.

**Fix.** A journal counts only if its pages lie in the area that is asked for. Otherwise its objects are deleted and the import starts again. A completed one in another area is not reported as this one's success.

**Cost.** None. What the first run had stored stays in that area's history.

**Test.** `AreaPlacementTest.importResumesOnlyInItsOwnArea`.
