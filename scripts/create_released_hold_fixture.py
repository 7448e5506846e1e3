"""Creates the fixture whose backup has a hold that was released later, with the binary of commit
fab3d6f: create_released_hold_fixture.py BINARY OUTPUT.tar.xz"""

from create_fixture import Processes, create_fixture, run_command, start_gateway

GATEWAY_PORT = 9850


def store_documents(processes: Processes) -> None:
    processes.append(start_gateway(is_indexing=True))
    run_command("import", "-", stdin='{"id": "memo", "keywords": ["client:acme"]}')
    run_command("hold", "create", "settled", "client:acme")
    run_command("backup", "cluster.backup")
    run_command("hold", "release", "settled")


if __name__ == "__main__":
    create_fixture(GATEWAY_PORT, store_documents)
