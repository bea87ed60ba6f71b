#!/usr/bin/env python3
"""restart-timeline.py CORES_A_NODE BENCH_ARGUMENT...

Runs `keelson bench` with each node on cores of its own, also after its restart, and prints a row
for every three seconds: the worst p99 of updates, each node's cores and sessions, and what the
restarted node did.
"""
import glob, json, os, re, shutil, subprocess, sys, tempfile, time, urllib.request

each, arguments = int(sys.argv[1]), sys.argv[2:]
sized = [f"--server-jvm-arg=-XX:ActiveProcessorCount={each}"] if each else []
folder = tempfile.mkdtemp()
out = open(folder + "/out", "w+")
bench = subprocess.Popen(
    ["./keelson", "bench", "--json", "--keep", "--folder", folder, *sized, *arguments], stdout=out, stderr=out
)
cores = sorted(os.sched_getaffinity(0))
samples, pids, started = [], {}, {}


def sample(node):
    try:
        pid = int(open(node + "/pid").read().split()[0])
        if pids.get(node) != pid:
            pids[node], started[node] = pid, time.time()
        first = (int(node.rsplit("-")[-1]) - 1) * each
        for thread in os.listdir(f"/proc/{pid}/task") if each and time.time() < started[node] + 3 else []:
            os.sched_setaffinity(int(thread), cores[first : first + each])
        address = re.search(r"listen = .(.*).", open(node + "/keelson.toml").read())[1]
        text = urllib.request.urlopen(f"http://{address}/metrics", timeout=1).read().decode()
        return {
            name: float(value)
            for name, value in re.findall(r"^keelson_(\w+?)(?:_total)?(?:\{.*\})? (\S+)$", text, re.M)
        }
    except (OSError, ValueError, TypeError, IndexError):
        return {}


while bench.poll() is None:
    time.sleep(0.5)
    nodes = sorted(glob.glob(folder + "/*/node-*"))
    samples.append((time.time(), [sample(node) for node in nodes]))

lines = open(out.name).read().splitlines()
if not lines[-1].startswith("{"):
    sys.exit("\n".join(lines[-20:]))
restarted = max(started, key=started.get)
down = int(arguments[arguments.index("--down-seconds") + 1])
killed, away = started[restarted] - down, nodes.index(restarted)
report = json.loads(lines[-1])
fault, p99 = report["fault_at_s"], report["timeline"]["update_p99_ms"]
at = lambda second: min(samples, key=lambda one: abs(one[0] - killed - second))[1]
print("s p99 | cores | sessions | thousands a second: repaired copied history declined | % logged")
for second in range(-6, len(p99) - fault, 3):
    before, after = at(second), at(second + 3)
    rate = lambda i, name: max(0, after[i].get(name, 0) - before[i].get(name, 0)) / 3
    every = range(len(after))
    print(
        second,
        round(max(p99[fault + second : fault + second + 3])),
        "|", *(f"{rate(i, 'process_cpu_micros') / 1e6:.1f}" for i in every),
        "|", *(round(node.get("sessions", 0)) for node in after),
        "|", *(round(rate(away, n) / 1e3) for n in ("versions_repaired", "versions_copied", "history_versions_fetched", "stages_declined")),
        "|", round(100 * sum(rate(i, "commits_unstaged") for i in every) / max(1, sum(rate(i, "commits") for i in every))),
    )
for line in open(nodes[away] + "/node.log"):
    stamp = re.match(r"\S+_(\d+):(\d+):(\S+)Z \w+ \w+ - (?:Node \d+ )?(.*)", line)
    if stamp and "reached" not in line:
        since = (int(stamp[1]) * 3600 + int(stamp[2]) * 60 + float(stamp[3]) - killed + 43200) % 86400 - 43200
        if since > 0:
            print(f"{since:.1f} {stamp[4][:32]};", end=" ")
names = "correct committed_per_s refused node_counts_again_s update_p99_before_ms update_p99_after_ms"
print("declined in all:", at(len(p99) - fault - 4)[away].get("stages_declined"), end=" ")
print({name: report.get(name) for name in names.split()})
shutil.rmtree(folder)
