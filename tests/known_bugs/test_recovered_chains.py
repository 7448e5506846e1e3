"""A chain of backups that continues after the recovery of its cluster."""

import shutil
from pathlib import Path

from harness import Cluster, check_behavior, write_file


def test_incremental_backup_after_a_rotation_and_a_recovery_restores(directory):
    write_file(directory / "nas/.sealdex-store", "")
    settings = {"backup_stores": {"nas": {"directory": str(directory / "nas")}}}
    cluster_directory = directory / "cluster"
    with Cluster(cluster_directory, 4, settings=settings).run() as cluster:
        cluster.install_next_key()
        cluster.run_cli("rotate-key")
        cluster.import_documents(
            {"id": str(index), "keywords": [f"matter:{index % 100}"], "text": "lease " * 1600}
            for index in range(3000)
        )
        cluster.run_cli("backup", "--store=nas", "sunday")
        cluster.run_cli("label", "--query=matter:7", "--add=status:final")
        cluster.run_cli("backup", "--store=nas", "monday", "--since=sunday")
    for bundle in [cluster_directory, cluster_directory / "gateway-1"]:
        (bundle / "next-master.key").replace(bundle / "master.key")
    for process in cluster.servers + cluster.gateways:
        shutil.rmtree(process["data_dir"])
    for server in cluster.servers:
        Path(server["command"][2], "founder").touch()
    (cluster_directory / "cluster.json").unlink()
    with Cluster(cluster_directory, 4, settings=settings).run() as cluster:
        cluster.run_cli("restore", "--store=nas", "monday")
        cluster.run_cli("compact")
        backup = cluster.try_cli("backup", "--store=nas", "tuesday", "--since=monday")
        if "take a full backup" not in backup.stderr:
            assert backup.returncode == 0, backup.stderr
            restore = cluster.try_cli("restore", "--store=nas", "tuesday")
            check_behavior(restore.returncode == 0, restore.stderr)
