"""A real OpenID Connect provider: the npm package that prepare-tests.sh installs."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from sealdex import Client

# Any login works. It is a name and that person's groups, separated by spaces. The name is also the
# subject, unless it has the form SUBJECT:NAME. Each vendor has the claims of its default settings.
PROGRAM = """
import { createServer } from "node:http";
import Provider from "oidc-provider";
const [, redirectUri, vendor] = process.argv;
const overage = { _claim_names: { groups: "src1" }, _claim_sources: { src1: {} } };
const toPath = (group) => `/${group}`;
const buildClaims = {
  standard: (email, groups) => ({ email, groups, email_verified: !email.startsWith("unverified") }),
  entra: (email, groups) => ({
    preferred_username: email,
    ...(email.startsWith("no-mailbox") ? {} : { email }),
    ...(groups.length > 200 ? overage : { groups }),
  }),
  okta: (email, groups, use) => (use === "id_token" ? { email } : { email, groups }),
  keycloak: (email, groups) => ({ email, email_verified: true, groups: groups.map(toPath) }),
}[vendor];
const client = { client_id: "sealdex", client_secret: "secret", redirect_uris: [redirectUri] };
const claims = { email: ["email", "email_verified"], profile: ["preferred_username"] };
if (vendor !== "okta") claims.profile.push("groups");
if (vendor === "okta" || vendor === "keycloak") claims.groups = ["groups"];
// The realm has a scope `groups`, but this client may not request it.
if (vendor === "keycloak") client.scope = "openid email profile";
const server = createServer().listen(0, "127.0.0.1", () => {
  const issuer = `http://127.0.0.1:${server.address().port}`;
  const provider = new Provider(issuer, {
    clients: [client],
    claims,
    conformIdTokenClaims: false,
    findAccount(_, accountId) {
      const [login, ...groups] = accountId.split(" ");
      const [sub, name = sub] = login.split(":");
      const email = `${name}@example.com`;
      return { accountId, claims: (use) => ({ sub, ...buildClaims(email, groups, use) }) };
    },
  });
  // The sign-in pages would load a font from another host.
  const policy = "default-src 'self' 'unsafe-inline'";
  server.on("request", (_, response) => response.setHeader("Content-Security-Policy", policy));
  server.on("request", provider.callback());
  console.log(issuer);
});
"""


@contextmanager
def enable_sign_on(client: Client, url: str, vendor: str = "standard") -> Iterator[None]:
    """Run a provider, and let people sign in through it at the gateway `url`."""
    redirect_uri = f"{url}/v1/sign-on/callback"
    command = ["node", "--input-type=module", "--eval", PROGRAM, redirect_uri, vendor]
    directory = os.environ["SEALDEX_NODE_DIRECTORY"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            issuer = next(line.strip() for line in process.stdout if line.startswith("http"))
            client.access.put_sign_on(
                issuer=issuer, client_id="sealdex", client_secret="secret", public_url=url
            )
            yield
        finally:
            process.terminate()
