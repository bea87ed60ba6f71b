"""Finds Java and the bridge's jars, and starts the bridge."""

import locale
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from ._errors import BridgeError

RELEASE = "0.8.0"
_OLDEST_JAVA = 21


def start_bridge() -> "subprocess.Popen[bytes]":
    command = [
        _java(),
        # The JVM's own messages must stay out of the answers.
        "-XX:+DisplayVMOutputToStderr",
        "-Xlog:disable",
        "-Xlog:all=warning:stderr",
        *os.environ.get("KEELSON_JAVA_OPTS", "").split(),
        "-cp",
        _class_path(),
        "dev.keelson.bridge.Bridge",
    ]
    try:
        return subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=_environment(),
            bufsize=1 << 16,
            # Ctrl-C is for this program, which may go on afterwards.
            start_new_session=True,
            creationflags=getattr(subprocess, "CREATE_NEW_PROCESS_GROUP", 0),
        )
    except OSError as error:
        raise BridgeError(f"Cannot run {command[0]}: {error}") from error


def _environment() -> dict[str, str]:
    """Without a locale, Java would garble all but ASCII in paths."""
    has_none = locale.getencoding() in ("ANSI_X3.4-1968", "US-ASCII")
    return {**os.environ, "LC_ALL": "C.UTF-8"} if has_none else dict(os.environ)


def _class_path() -> str:
    if given := os.environ.get("KEELSON_CLASSPATH"):
        return given
    jars = Path(__file__).parent / "jars" / RELEASE
    if not jars.is_dir():
        raise BridgeError(
            f"{jars} is missing. Install the package from Keelson's client archive,"
            " or set KEELSON_CLASSPATH to the jars of the bridge."
        )
    return str(jars / "*")


def _java() -> str:
    for home in _java_homes():
        java = shutil.which("java", path=home / "bin")
        if java and (home / "release").is_file():
            release = re.search(rb'JAVA_VERSION="(\d+)', (home / "release").read_bytes())
            if release and int(release[1]) >= _OLDEST_JAVA:
                return java
    raise BridgeError(
        f"No Java {_OLDEST_JAVA} or later was found. Install one, or set JAVA_HOME to where it is."
    )


def _java_homes() -> Iterator[Path]:
    if home := os.environ.get("JAVA_HOME"):
        yield Path(home)
    if java := shutil.which("java"):
        yield Path(java).resolve().parent.parent
    yield from sorted(Path("/usr/lib/jvm").glob("*"))
    yield from sorted(Path("/Library/Java/JavaVirtualMachines").glob("*/Contents/Home"))
    if programs := os.environ.get("PROGRAMFILES"):
        yield from sorted(Path(programs).glob("*/jdk*"))
