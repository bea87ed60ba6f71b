import subprocess
import sys
import unittest
from pathlib import Path


class InstallTest(unittest.TestCase):
    def test_a_checkout_is_refused_and_the_archive_is_named(self) -> None:
        script = Path(__file__).parent.parent / "setup.py"
        run = subprocess.run([sys.executable, script], capture_output=True, text=True)
        self.assertEqual(run.returncode, 1)
        self.assertIn("client archive", run.stderr)
