"""Refuses to build a package that lacks the bridge's jars, as a checkout's does."""

import sys
from pathlib import Path

if not any((Path(__file__).parent / "keelson" / "jars").glob("*/*.jar")):
    sys.exit(
        "This folder lacks Keelson's jars. Run `./keelson package` in the checkout,"
        " and install the folder `python` of the client archive that it makes."
    )

from setuptools import setup

setup()
