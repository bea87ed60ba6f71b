import unittest

from keelson._copies import Copies

STORED = {"stamp": 1, "size": 936}
BUDGET_FOR_1000 = 1000 * 1000


def hits_in_fifth_scan(objects):
    copies = Copies(BUDGET_FOR_1000)
    hits = 0
    for _ in range(5):
        hits = 0
        for id in range(objects):
            if copies.get(id):
                hits += 1
            else:
                copies.add(id, STORED)
    return hits


class CopiesTest(unittest.TestCase):
    def test_a_scan_that_fits_always_hits(self):
        self.assertEqual(hits_in_fifth_scan(1000), 1000)

    def test_a_scan_that_is_a_little_too_large_mostly_hits(self):
        self.assertGreater(hits_in_fifth_scan(1100), 800)

    def test_no_more_is_kept_than_fits(self):
        self.assertLessEqual(hits_in_fifth_scan(5000), 1000)
