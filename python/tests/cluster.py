"""One cluster for all tests, with a Java program on it. `PythonPackageTest` runs them."""

import atexit
import os
import subprocess
from functools import cache
from pathlib import Path

import keelson

_java = subprocess.Popen(
    [
        Path(os.environ["JAVA_HOME"], "bin", "java"),
        *("-Xmx1g", "--enable-native-access=ALL-UNNAMED", "-cp", os.environ["KEELSON_CLASSPATH"]),
        "dev.keelson.bridge.JavaTool",
    ],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
)
atexit.register(_java.communicate)
ADDRESSES = _java.stdout.readline().split()


def java(command):
    print(command, file=_java.stdin, flush=True)
    answer = _java.stdout.readline().strip()
    assert answer, f"Java failed at {command}"
    return answer


@cache
def connection(name):
    return keelson.connect(", ".join(ADDRESSES), name=name, cache_bytes=64 << 20)
