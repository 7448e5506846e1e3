"""Loopback proxies in front of a gateway or of the servers."""

import contextlib
import http.client
import http.server
import socket
import struct
import subprocess
import threading

HOP_BY_HOP_HEADERS = {"connection", "content-length", "host", "transfer-encoding"}
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def start_http_server(handler):
    """Return the URL of a server that runs until the process exits."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler)
    server.handle_error = handler.log_message = lambda *_: None
    start_thread(server.serve_forever)
    return f"http://127.0.0.1:{server.server_port}"


def start_http_proxy(gateway, on_request=None, on_reply=None):
    """Return the URL of a proxy of `gateway`.

    `on_request(method, path)` runs before a request is forwarded. `on_reply(path, body)` may return
    a prefix of the reply, which is sent without a length, as an HTTP/1.0 proxy relays an abort.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def read_body(self):
            if self.headers.get("Transfer-Encoding") != "chunked":
                return self.rfile.read(int(self.headers.get("Content-Length", 0)))
            chunks = []
            while length := int(self.rfile.readline(), 16):
                chunks.append(self.rfile.read(length + 2)[:-2])
            self.rfile.readline()
            return b"".join(chunks)

        def forward_request(self):
            body = self.read_body()
            if on_request:
                on_request(self.command, self.path)
            with contextlib.closing(http.client.HTTPConnection(gateway["address"])) as connection:
                connection.request(self.command, self.path, body, filter_headers(self.headers))
                response = connection.getresponse()
                content = response.read()
            prefix = on_reply and on_reply(self.path, content)
            self.send_response_only(response.status)
            framing = {"Connection": "close"} if prefix else {"Content-Length": len(content)}
            for name, value in (filter_headers(response.headers) | framing).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(prefix or content)

        do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = forward_request

    return start_http_server(Handler)


def filter_headers(headers):
    return {key: value for key, value in headers.items() if key.lower() not in HOP_BY_HOP_HEADERS}


def open_connection(process):
    host, port = process["address"].split(":")
    return socket.create_connection((host, int(port)), timeout=120)


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def get_socket_inode(source_port, destination_port):
    """Return the inode of a loopback TCP socket, from sock_diag(7), or 0 if there is none."""
    address = socket.inet_aton("127.0.0.1").ljust(16, b"\0")
    socket_id = struct.pack("!HH", source_port, destination_port) + address * 2
    query = bytes([socket.AF_INET, socket.IPPROTO_TCP, 0, 0]) + b"\xff" * 4
    query += socket_id + bytes(4) + b"\xff" * 8
    header = struct.pack("=IHHII", 16 + len(query), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + query)
        reply = netlink.recv(1024)
    is_found = struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", reply, 84)[0] if is_found else 0


class ServerRelays:
    """Puts each server behind a TCP relay that can hold back the bytes of chosen processes."""

    def __init__(self, cluster):
        self.cluster, self.blocked_links, self.listeners = cluster, set(), []
        self.condition = threading.Condition()
        self.connections = {}

    def __enter__(self):
        for server in self.cluster.servers:
            port = int(server["address"].split(":")[1])
            self.cluster.kill_process(server)
            server["command"][server["command"].index("--listen") + 1] = f"127.0.0.2:{port}"
            self.listeners.append(socket.create_server(("127.0.0.1", port)))
            start_thread(self.accept_connections, self.listeners[-1], server["address"], port)
            self.cluster.restart_process(server)
        self.cluster.wait_until_ready()
        return self

    def __exit__(self, *_):
        self.unblock_links()
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def block_links(self, process, servers):
        self.blocked_links |= {(process["address"], server["address"]) for server in servers}

    def unblock_links(self, drops_connections=False):
        """With `drops_connections`, the bytes that were held back are lost."""
        with self.condition:
            for connection, link in list(self.connections.items()) if drops_connections else []:
                with contextlib.suppress(OSError):
                    if link in self.blocked_links:
                        connection.shutdown(socket.SHUT_RDWR)
            self.blocked_links = set()
            self.condition.notify_all()

    def accept_connections(self, listener, address, port):
        with contextlib.suppress(OSError):
            while True:
                inbound, (_, source_port) = listener.accept()
                start_thread(self.relay_connection, inbound, source_port, address, port)

    def find_source_address(self, source_port, port):
        """Beside busy threads each system call waits for the GIL, so `find` reads /proc."""
        inode = get_socket_inode(source_port, port)
        processes = self.cluster.gateways + self.cluster.servers
        addresses = {f"/proc/{item.get('pid')}/fd": item["address"] for item in processes}
        command = ["find", *addresses, "-lname", rf"socket:\[{inode}\]", "-printf", "%h", "-quit"]
        return addresses.get(subprocess.run(command, capture_output=True, text=True).stdout)

    def relay_connection(self, inbound, source_port, server_address, port):
        link = self.find_source_address(source_port, port), server_address

        def copy_bytes(source, destination):
            with contextlib.suppress(OSError):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while data := source.recv(1 << 18):
                    with self.condition:
                        self.condition.wait_for(lambda: link not in self.blocked_links)
                    destination.sendall(data)
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)

        address = "127.0.0.2", port
        with inbound, contextlib.suppress(OSError), socket.create_connection(address) as outbound:
            self.connections |= {inbound: link, outbound: link}
            reverse_thread = start_thread(copy_bytes, outbound, inbound)
            copy_bytes(inbound, outbound)
            reverse_thread.join()
            del self.connections[inbound], self.connections[outbound]
