"""An OpenID Connect provider that signs anyone in with chosen claims, and without a login form."""

import base64
import hmac
import http.server
import json
import secrets
import time
from urllib.parse import parse_qsl, urlencode, urlsplit

from proxies import start_http_server

CLIENT_ID, CLIENT_SECRET = "sealdex", "0123456789abcdef0123456789abcdef"


def encode_base64url(content):
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


def sign_token(claims):
    parts = {"alg": "HS256", "typ": "JWT"}, claims
    message = ".".join(encode_base64url(json.dumps(part).encode()) for part in parts)
    signature = hmac.digest(CLIENT_SECRET.encode(), message.encode(), "sha256")
    return f"{message}.{encode_base64url(signature)}"


class MockProvider:
    """Enables sign-on in `cluster`, where the group `staff` may write all documents."""

    def __init__(self, cluster, **settings):
        self.claims, self.claims_by_code = {}, {}
        self.on_token_request = lambda: None
        self.select_person("ann")
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def send_json(self, value, status=200, location=""):
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Location", location)
                self.end_headers()
                self.wfile.write(json.dumps(value).encode())

            def do_GET(self):
                url = urlsplit(self.path)
                if url.path == "/authorize":
                    self.send_json({}, 302, provider.authorize_request(dict(parse_qsl(url.query))))
                else:
                    self.send_json({"keys": []} if url.path == "/keys" else provider.metadata)

            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"])).decode()
                code = dict(parse_qsl(body))["code"]
                provider.on_token_request()
                token = sign_token(provider.claims_by_code[code])
                self.send_json({"access_token": code, "token_type": "Bearer", "id_token": token})

        self.issuer = start_http_server(Handler)
        self.metadata = {
            "issuer": self.issuer,
            "authorization_endpoint": f"{self.issuer}/authorize",
            "token_endpoint": f"{self.issuer}/token",
            "jwks_uri": f"{self.issuer}/keys",
            "response_types_supported": ["code"],
            "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": ["HS256"],
        }
        settings |= {"issuer": self.issuer, "public_url": cluster.url}
        settings |= {"client_id": CLIENT_ID, "client_secret": CLIENT_SECRET}
        cluster.request_json("PUT", "/v1/sign-on", settings)
        cluster.run_cli("group", "set", "staff", "--scope=write", "--all-documents")

    def select_person(self, name, groups=("staff",)):
        email = f"{name}@example.com"
        self.claims = {"sub": name, "email": email, "email_verified": True, "groups": groups}

    def authorize_request(self, parameters):
        code, now = secrets.token_hex(16), int(time.time())
        claims = {"iss": self.issuer, "aud": CLIENT_ID, "iat": now, "exp": now + 600}
        self.claims_by_code[code] = claims | {"nonce": parameters["nonce"]} | self.claims
        query = urlencode({"code": code, "state": parameters["state"]})
        return f"{parameters['redirect_uri']}?{query}"
