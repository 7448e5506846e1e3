"""Rounds of faults in a minority of the servers and in any gateways."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import httpx
from harness import Cluster, wait_until
from proxies import start_thread

RECOVERY_TIMEOUT_SECONDS = 180
MIN_INTERRUPTION_INTERVAL_SECONDS = 15


class LoggedCluster(Cluster):
    """Keeps the logs of restarted processes."""

    servers = gateways = ()

    def spawn_child(self, command, **options):
        bundles = [process["command"][2] for process in [*self.servers, *self.gateways]]
        bundle = next((path for path in bundles if path in command), None)
        if bundle is None:
            return super().spawn_child(command, **options)
        with Path(bundle, "restarts.log").open("ab") as log:
            return super().spawn_child(command, stderr=log, **options)


class FaultSchedule:
    def __init__(self, cluster, relays, seed, recorder):
        self.cluster, self.relays, self.recorder = cluster, relays, recorder
        self.generator = random.Random(f"faults {seed}")
        self.minority_count = (len(cluster.servers) - 1) // 2
        # Held by whoever injects a fault into that gateway.
        self.gateway_locks = [threading.Lock() for _ in cluster.gateways]
        self.next_interruption_time = 0

    def record_fault(self, kind, process):
        role = "server" if process in self.cluster.servers else "gateway"
        self.recorder.counts[f"fault: {kind} of a {role}"] += 1
        self.recorder.record_event("fault", kind=kind, process=Path(process["command"][2]).name)

    def isolate_processes(self, processes):
        for process in processes:
            self.record_fault("isolation", process)
            self.relays.block_links(process, self.cluster.servers)
            for other in self.cluster.servers + self.cluster.gateways:
                self.relays.block_links(other, [process])

    @contextlib.contextmanager
    def pause_process(self, process):
        os.kill(process["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(process["pid"], signal.SIGCONT)

    def copy_disk(self, process):
        destination = process["data_dir"] + ".old"
        shutil.rmtree(destination, ignore_errors=True)
        with self.pause_process(process):
            # The signal stops the threads asynchronously.
            time.sleep(0.05)
            subprocess.run(["cp", "-a", process["data_dir"], destination], check=True)
        return destination

    @contextlib.contextmanager
    def inject_fault(self, kind, process):
        """An isolation lasts until the links are unblocked."""
        if kind == "isolation":
            yield self.isolate_processes([process])
            return
        self.record_fault(kind, process)
        if kind == "pause":
            with self.pause_process(process):
                yield
            return
        copy = self.copy_disk(process) if kind == "old disk" else None
        if kind in ("kill", "empty disk"):
            self.cluster.kill_process(process)
        if kind == "restart":
            self.cluster.restart_process(process)
        yield
        if kind in ("old disk", "empty disk"):
            self.cluster.erase_disk(process, copy)
        if kind != "restart":
            self.cluster.restart_process(process)

    def inject_gateway_faults(self, stack, kinds, probability):
        for gateway, lock in zip(self.cluster.gateways, self.gateway_locks, strict=True):
            kind = self.generator.choice(kinds)
            if self.generator.random() < probability and lock.acquire(blocking=False):
                stack.callback(lock.release)
                stack.enter_context(self.inject_fault(kind, gateway))

    def interrupt_gateway(self, index):
        """Kill or pause the gateway at `index` soon, unless one was interrupted recently."""

        def interrupt_process():
            time.sleep(random.uniform(0, 0.6))
            with self.inject_fault(random.choice(["kill", "pause"]), self.cluster.gateways[index]):
                time.sleep(random.choice([0.3, 1.5, 4, 12]))
            self.gateway_locks[index].release()

        is_due = time.monotonic() > self.next_interruption_time
        if is_due and self.gateway_locks[index].acquire(blocking=False):
            self.next_interruption_time = time.monotonic() + MIN_INTERRUPTION_INTERVAL_SECONDS
            start_thread(interrupt_process)

    def wait_during_faults(self):
        time.sleep(self.generator.choice([0.5, 2, 3, 5, 13]))

    def run_random_round(self, servers):
        kinds = ["kill", "pause", "isolation", "empty disk"]
        with contextlib.ExitStack() as stack:
            for server in servers[: self.minority_count]:
                kind = self.generator.choice([*kinds, "old disk"])
                stack.enter_context(self.inject_fault(kind, server))
            self.inject_gateway_faults(stack, kinds, 0.3)
            self.wait_during_faults()

    def run_gateway_round(self, _servers):
        """A gateway's old disk is within the guarantees only while no server has one."""
        with contextlib.ExitStack() as stack:
            self.inject_gateway_faults(stack, ["old disk", "old disk", "empty disk", "kill"], 0.6)
            self.wait_during_faults()

    def run_rollback_round(self, servers):
        """A bare majority acknowledges. A minority of it forgets that, and the rest is absent."""
        lagging, majority = servers[-self.minority_count :], servers[: -self.minority_count]
        count = self.generator.randint(1, self.minority_count)
        forgetting, absent = majority[:count], majority[count:]
        self.isolate_processes(lagging)
        copies = [self.copy_disk(s) if self.generator.random() < 0.8 else None for s in forgetting]
        with contextlib.ExitStack() as stack:
            self.inject_gateway_faults(stack, ["isolation", "pause"], 0.2)
            time.sleep(self.generator.uniform(1, 4))
            for server in absent:
                stack.enter_context(
                    self.inject_fault(self.generator.choice(["kill", "pause"]), server)
                )
            for server, copy in zip(forgetting, copies, strict=True):
                self.record_fault("old disk" if copy else "empty disk", server)
                self.cluster.erase_disk(server, copy)
            for server in lagging if self.generator.random() < 0.3 else []:
                self.cluster.restart_process(server)
            with contextlib.ExitStack() as inner_stack:
                self.inject_gateway_faults(inner_stack, ["empty disk", "restart"], 0.4)
            self.relays.unblock_links(drops_connections=True)
            self.inject_gateway_faults(stack, ["isolation", "pause", "kill"], 0.4)
            for server in forgetting:
                self.cluster.restart_process(server)
            time.sleep(self.generator.choice([3, 5, 13]))

    def run_restart_round(self, servers):
        """Every process is killed, and a minority of the servers returns with old disks."""
        with contextlib.ExitStack() as stack:
            for server in servers[self.minority_count :]:
                stack.callback(self.cluster.restart_process, server)
            for server in servers[: self.minority_count]:
                stack.enter_context(self.inject_fault("old disk", server))
            time.sleep(self.generator.uniform(0.5, 3))
            for server in servers:
                self.record_fault("kill", server)
                self.cluster.kill_process(server)
            self.inject_gateway_faults(stack, ["kill", "kill", "empty disk"], 1)

    def interrupt_migration(self):
        """Restart most gateways and some servers, at growing intervals."""
        for step in range(1, 16):
            time.sleep(self.generator.uniform(0, 0.25 * step))
            with contextlib.suppress(httpx.TransportError):
                status = self.cluster.send_request("GET", "/v1/status", timeout=1).json()
                names = ["outdated_document_count", "unexpanded_container_count"]
                is_migrating = any(status.get(name, 0) != 0 for name in names)
                self.recorder.counts["interruptions of an unfinished migration"] += is_migrating
            with contextlib.ExitStack() as stack:
                self.inject_gateway_faults(stack, ["kill"], 0.7)
                stack.enter_context(
                    self.inject_fault("kill", self.generator.choice(self.cluster.servers))
                )

    def run_round(self):
        servers = self.generator.sample(self.cluster.servers, len(self.cluster.servers))
        rounds = [self.run_rollback_round] * 4 + [self.run_random_round] * 3
        run = self.generator.choice([*rounds, self.run_gateway_round, self.run_restart_round])
        self.recorder.record_event("round", name=run.__name__)
        self.recorder.counts[f"round: {run.__name__}"] += 1
        run(servers)
        self.relays.unblock_links()
        self.wait_until_healthy()

    def destroy_minority(self):
        """End all faults, kill a minority of the servers, and empty the disk of every gateway."""
        for lock in self.gateway_locks:
            lock.acquire()
        self.wait_until_healthy()
        for server in self.generator.sample(self.cluster.servers, self.minority_count):
            self.cluster.erase_disk(server)
        for gateway in self.cluster.gateways:
            self.cluster.erase_disk(gateway)
        for gateway in self.cluster.gateways:
            self.cluster.restart_process(gateway)

    def find_health_problem(self):
        for index in range(len(self.cluster.gateways)):
            reply = self.cluster.send_request("GET", "/v1/status", gateway_index=index, timeout=20)
            status = reply.json()
            # See journal/bugs/open/unacknowledged-update-blocks-server.md. The histories still
            # show any acknowledged update that this loses.
            if "refuses the leader, which lacks commands" in reply.text:
                self.recorder.record_event("accepted loss", status=status["waiting_servers"])
                self.recorder.counts["accepted losses"] += 1
                self.cluster.send_request("POST", "/v1/accept-loss", {})
                time.sleep(3)
            is_healthy = (
                reply.status_code == 200
                and all(server["reachable"] for server in status["servers"])
                and not status["gateway_index"].get("ownerless_segment_count")
                and status["repairs"] == {"segments": 0, "objects": 0}
                and status["tolerated_server_losses"] == self.minority_count
            )
            if not is_healthy:
                return reply.text
        reply = self.cluster.send_request("POST", "/v1/verify", {})
        return None if reply.json().get("problems") == [] else f"verify: {reply.text}"

    def wait_until_healthy(self):
        problems = []

        def is_healthy():
            try:
                problems.append(self.find_health_problem())
            except httpx.TransportError as error:
                problems.append(repr(error))
            return problems[-1] is None

        start_time = time.monotonic()
        if not wait_until(is_healthy, RECOVERY_TIMEOUT_SECONDS):
            raise TimeoutError(f"the cluster has not recovered: {problems[-3:]}")
        self.recorder.record_event("healthy", seconds=round(time.monotonic() - start_time, 1))
