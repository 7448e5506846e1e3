"""A proxy that holds each download after its headers and its first byte."""

import contextlib
import http.client
import http.server
import threading
from urllib.parse import urlsplit


class DownloadProxy(http.server.ThreadingHTTPServer):
    """Completes the downloads once `resumed` is set. While `is_paused`, it holds all replies."""

    request_queue_size = 64

    def __init__(self, gateway_url, tls_context=None):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        if tls_context:
            self.socket = tls_context.wrap_socket(
                self.socket, server_side=True, do_handshake_on_connect=False
            )
        self.gateway_address = urlsplit(gateway_url).netloc
        self.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}"
        self.resumed = threading.Event()
        self.is_paused = False
        self.held_paths = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self):
        self.resumed.set()
        self.shutdown()
        super().server_close()


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    server: DownloadProxy

    def forward_request(self):
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with contextlib.closing(http.client.HTTPConnection(self.server.gateway_address)) as gateway:
            gateway.request(self.command, self.path, request_body or None, dict(self.headers))
            response = gateway.getresponse()
            body = response.read()
        if self.server.is_paused:
            self.server.resumed.wait()
        with contextlib.suppress(ConnectionError):
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body[:1])
            if self.path.endswith("/content"):
                self.server.held_paths.append(self.path)
                self.server.resumed.wait()
            self.wfile.write(body[1:])

    do_GET = do_POST = do_PUT = forward_request
