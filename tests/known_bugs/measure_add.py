"""Times `import` and `add` of the same texts of 2 KB, each on a new cluster.

SEALDEX_BIN=BINARY python measure_add.py DIRECTORY TEXT_FILE FILE_COUNT COMMAND...

The files are cut from TEXT_FILE. A COMMAND is `import`, `add`, `dry-run` or `resync`.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil
from harness import BINARY, Cluster, write_file

FILE_BYTES = 2000
FILES_PER_DIRECTORY = 50


def create_inputs(root, corpus, file_count):
    generator = random.Random(1)
    with (root / "lines.jsonl").open("w") as lines:
        for index in range(file_count):
            start = generator.randrange(len(corpus) - FILE_BYTES)
            text = f"File {index}. {corpus[start : start + FILE_BYTES]}"
            name = f"drive/{index // FILES_PER_DIRECTORY}/{index}.txt"
            write_file(root / name, text)
            lines.write(json.dumps({"id": name, "text": text}) + "\n")


def measure_command(cluster, root, arguments):
    processes = [psutil.Process(entry["pid"]) for entry in cluster.gateways + cluster.servers]
    start_times = [sum(process.cpu_times()[:4]) for process in processes]
    start_time = time.monotonic()
    environment = os.environ | cluster.build_variables()
    options = {"env": environment, "cwd": root, "stdout": subprocess.DEVNULL}
    _, status, usage = os.wait4(subprocess.Popen([BINARY, *arguments], **options).pid, 0)
    assert status == 0
    times = [sum(process.cpu_times()[:4]) for process in processes]
    gateway, *servers = [end - start for start, end in zip(start_times, times, strict=True)]
    print(
        f"{' '.join(arguments)}: {time.monotonic() - start_time:.1f} s; CPU s: "
        f"{usage.ru_utime + usage.ru_stime:.1f} client, {gateway:.1f} gateway, "
        f"{sum(servers):.1f} servers; client memory {usage.ru_maxrss >> 10} MiB; "
        f"{cluster.get_status()['document_count']} documents",
        flush=True,
    )


if __name__ == "__main__":
    directory, text_path, count, *commands = sys.argv[1:]
    root = Path(directory)
    if not root.exists():
        root.mkdir(parents=True)
        create_inputs(root, Path(text_path).read_text(), int(count))
    sequences = {
        "import": [["import", "lines.jsonl"]],
        "add": [["add", "drive"]],
        "dry-run": [["add", "drive", "--dry-run"]],
        "resync": [["add", "drive", "--sync"]] * 3,
    }
    for command in commands:
        (root / "drive/.sealdex-drive").unlink(missing_ok=True)
        with Cluster(root / "cluster").run() as running_cluster:
            for arguments in sequences[command]:
                measure_command(running_cluster, root, arguments)
        shutil.rmtree(root / "cluster")
