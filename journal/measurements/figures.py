"""Runs one turn of a plan, and prints one line for each benchmark. See the-figures-of-0-7.md.

    figures.py NEW OLD FIRST FLOOR JOB...

The first three are built checkouts, and FLOOR holds the floor's classes. A job is
`BUILD:NAME:SEED`. Jobs that are joined by `+` run at once, each on its share of the cores.
"""

import json, os, re, shlex, shutil, signal, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

BUILDS = dict(zip(("new", "old", "first"), map(os.path.abspath, sys.argv[1:4])))
FLOOR = os.path.abspath(sys.argv[4])
A = "--workload peak-a --workstations 1000 --rate 28000 --server-heap-mb 8192"
B = "--workload peak-b --workstations 1000 --rate 14000 --server-heap-mb 8192"
LONG, SHORT = " --warm-up-seconds 60 --seconds 120", " --warm-up-seconds 20 --seconds 10"
PEER = " --workstations 400 --rate saturate --server-cores 4 --warm-up-seconds 8 --seconds 8"
SLOW = ("--round-trip-ms 3 --jitter --nodes 6 --server-heap-mb 3000 --warm-up-seconds 20"
        " --seconds 15 --worker-jvm-arg=-XX:+AlwaysPreTouch --workload ")
HALF = "--server-cores 5 --server-heap-mb 3072 --warm-up-seconds 20 --seconds 12 --workload "
JOBS = {
    "peak-a": A + LONG, "peak-b": B + LONG, "short-a": A + SHORT,
    "short-b": "--workload peak-b --workstations 400 --rate saturate --server-heap-mb 8192" + SHORT,
    "drift": HALF + "drift --workstations 300",
    "crowd": HALF + "crowd --workstations 300",
    "swarm": HALF + "swarm --workstations 200 --busy-update-share 1",
    "tool": HALF + "tool --workstations 80",
    "aged": HALF + "aged --workstations 40 --rate saturate --concurrency 16 --prefetch",
    "storm": HALF + "storm --workstations 500",
    "spiral": HALF + "spiral --workstations 200",
    "silent": HALF + "silent --workstations 200",
    "oo7": "--workload oo7",
}
for store in "valkey", "postgres":
    for peak in "ab":
        JOBS[f"{store}-{peak}"] = f"--workload peak-{peak} --store {store}" + PEER
for name, size in dict(drift="600", crowd="600", tool="150", swarm="400 --busy-update-share 0.75").items():
    JOBS["jitter-" + name] = f"{SLOW}{name} --workstations {size}"
    JOBS["serial-" + name] = JOBS["jitter-" + name] + " --serial"


def disk_bytes():
    rows = (line.split() for line in open("/proc/diskstats"))
    return 512 * sum(int(r[9]) for r in rows if re.fullmatch(r"[svx]+d[a-z]|nvme\dn\d", r[2]))


def stolen():
    return int(open("/proc/stat").readline().split()[8]) / 100


def short(x):
    return f"{x:.0f}" if x >= 100 else f"{x:.1f}" if x >= 10 else f"{x:.2f}"


def bench(build, name, seed, cores, folder):
    command = ["taskset", "-c", cores, "./keelson", "bench", *shlex.split(JOBS[name]), "--seed", seed, "--json"]
    options = f"-Djava.io.tmpdir={folder}"
    env = {**os.environ, "KEELSON_NO_BUILD": "1", "KEELSON_JAVA_OPTS": options}
    run = subprocess.Popen(command, cwd=BUILDS[build], env=env, text=True, start_new_session=True,
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    limit = threading.Timer(400 if name.startswith("peak") else 220, os.killpg, (run.pid, signal.SIGKILL))
    limit.start()
    lines, samples, ended = [], [], None

    def sample():
        while run.poll() is None:
            samples.append((time.time(), disk_bytes(), stolen()))
            time.sleep(0.25)

    threading.Thread(target=sample).start()
    for line in run.stdout:
        lines.append(line)
        if "Auditing" in line:
            ended = time.time()
    run.wait()
    limit.cancel()
    found = [json.loads(line) for line in lines if line.startswith('{"')]
    if run.returncode or not found or not found[-1]["correct"]:
        return f"FAILED {run.returncode} " + "".join(lines)[-450:]
    j = found[-1]
    if name == "oo7":
        return " ".join(
            op + " " + "/".join(short(j.get(f"{op}_{how}_ms", 0)) for how in ("cold", "hot", "fifth"))
            for op in (key[:-8] for key in j if key.endswith("_cold_ms")))
    get = lambda *keys: "/".join(short(j[key]) if key in j else "-" for key in keys)
    mark = j.get("held_to", "within_limits")
    out = ["sat" if j.get("saturated") else "held" if j[mark] else "MISS", get("committed_per_s", "tx_per_server_core_s")]
    out += [f"{kind[0]}{get(kind + '_p50_ms', kind + '_p99_ms')}" for kind in ("read", "update", "hot_write") if j.get(kind + "_p99_ms")]
    out += ["@" + get("hot_writes_per_s"), "max" + get("worst_wait_ms"), "q" + get("requests_per_tx", "engineer_requests_per_tx"),
            "b" + get("server_bytes_per_tx"), "c" + get("client_cpu_us_per_tx")]
    if "--jitter" in JOBS[name]:
        out += ["bare" + get("bare_round_trip_p50_ms", "bare_round_trip_p99_ms"),
                "lane" + get("lane_mean_ms", "hot_write_lane_mean_ms", "workstations_behind")]
    out += [f"{key}={j[key]}" for key in ("starved", "refused", "in_doubt", "unserved", "machine_too_busy") if j.get(key)]
    if out[0] == "MISS" and "--jitter" not in JOBS[name]:
        out.append(f"over{j.get('seconds_over_limits')}")
    if ended and name[:4] in ("peak", "shor"):
        # The audit begins just after the measured time. These are the whole machine's.
        first, last = (min(samples, key=lambda s: abs(s[0] - at)) for at in (ended - j["seconds"], ended))
        out += ["kb" + short((last[1] - first[1]) / 1000 / j["seconds"] / j["committed_per_s"]), "st" + short(last[2] - first[2])]
    return " ".join(out)


def floor(name, folder):
    lib = BUILDS["old"] + "/target/lib"
    java = [os.environ["JAVA_HOME"] + "/bin/java", f"@{lib}/jvm.options", f"@{lib}/node.options",
            "-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch", "-cp", f"{FLOOR}:{lib}/*", "Floor"]
    flags = ["--nodes=127.0.0.1:7501,127.0.0.1:7502,127.0.0.1:7503", f"--start-at={int(time.time()) + 8}",
             "--processes=8", "--tls=no", "--workstations=1000", f"--workload=peak-{name[-1]}",
             "--rate=" + dict(a="28000", b="14000")[name[-1]]]
    parts = [("24-31", ["server", f"--index={i}", f"--data={folder}/{i}"]) for i in range(3)]
    parts += [("0-23", ["client", f"--index={i}"]) for i in range(8)]
    runs = [subprocess.Popen(["timeout", "60", "taskset", "-c", cores, *java, *words, *flags], text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT) for cores, words in parts]
    return [run.communicate()[0] for run in runs][0].strip()[-300:]


def job(text, cores, folder):
    build, name, seed = text.split(":")
    began, before = time.time(), stolen()
    line = floor(name, folder) if name.startswith("floor") else bench(build, name, seed, cores, folder)
    print(f"{text} {line} t{time.time() - began:.0f} w{stolen() - before:.0f}", flush=True)


for together in sys.argv[5:]:
    texts = together.split("+")
    share = os.cpu_count() // len(texts)
    folder = tempfile.mkdtemp()
    os.chmod(folder, 0o777)
    with ThreadPoolExecutor() as pool:
        for done in [pool.submit(job, text, f"{i * share}-{(i + 1) * share - 1}", folder) for i, text in enumerate(texts)]:
            done.result()
    shutil.rmtree(folder, ignore_errors=True)
    os.sync()
