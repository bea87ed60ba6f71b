#!/usr/bin/env python3
"""cold-store.py SECONDS BENCH_ARGUMENT...

Runs `keelson bench`, and from its warm-up on drops the nodes' tables from the page cache every so
many seconds, or with 0 never. It counts the reads of all disks, so the machine must be idle.
"""
import ctypes, glob, json, os, shutil, struct, subprocess, sys, tempfile, time

PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
period, folder = float(sys.argv[1]), tempfile.mkdtemp()
out = open(folder + "/out", "w+")
bench = subprocess.Popen(
    ["./keelson", "bench", "--json", "--folder", folder, *sys.argv[2:]], stdout=out, stderr=out
)
libc = ctypes.CDLL(None)


def drop(node):
    pid = int(open(node + "/pid").read().split()[0])
    handle = os.pidfd_open(pid)
    for line in open(f"/proc/{pid}/maps"):
        if "/table-" in line:
            start, end = (int(part, 16) for part in line.split()[0].split("-"))
            libc.syscall(PROCESS_MADVISE, handle, struct.pack("QQ", start, end - start), 1, MADV_PAGEOUT, 0)
    os.close(handle)
    for table in glob.glob(node + "/data/store/table-*"):
        with open(table) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def disks():
    rows = [open(disk + "/stat").read().split() for disk in glob.glob("/sys/block/*")]
    return time.time(), sum(int(row[0]) for row in rows), sum(int(row[2]) for row in rows) / 2


samples = []
while bench.poll() is None and "Auditing" not in (log := open(out.name).read()):
    if "Warming up" in log:
        samples.append(disks())
        for node in glob.glob(folder + "/*/node-*") if period else []:
            try:
                drop(node)
            except OSError:
                pass  # A merge has deleted a table.
    time.sleep(period or 1)
bench.wait()
lines = open(out.name).read().splitlines()
shutil.rmtree(folder)
if not lines[-1].startswith("{"):
    sys.exit("\n".join(lines[-15:]))
report = json.loads(lines[-1])
seconds, counters = report["seconds"], report["server_counters"]
first = next(one for one in samples if one[0] > samples[-1][0] - seconds)
took, reads, kilobytes = (b - a for a, b in zip(first, samples[-1]))
names = "correct committed_per_s read_p50_ms read_p99_ms update_p50_ms update_p99_ms fetch_waits_per_tx"
print({name: report.get(name) for name in names.split()})
names = "pages_from_shards pages_from_memory store_merged_bytes store_checkpointed_bytes"
print("a second:", {name: round(counters.get(name, 0) / seconds) for name in names.split()})
print(f"disks: {reads / took:.0f} reads and {kilobytes / took / 1000:.0f} MB a second")
