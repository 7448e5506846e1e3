"""A real OpenID Connect provider: the npm package that prepare-tests.sh installs."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from sealdex import Client

# Any login works. It is a name and that person's groups, separated by spaces.
PROGRAM = """
import { createServer } from "node:http";
import Provider from "oidc-provider";
const server = createServer().listen(0, "127.0.0.1", () => {
  const issuer = `http://127.0.0.1:${server.address().port}`;
  const provider = new Provider(issuer, {
    clients: [{ client_id: "sealdex", client_secret: "secret", redirect_uris: [process.argv[1]] }],
    claims: { email: ["email", "email_verified"], profile: ["groups"] },
    conformIdTokenClaims: false,
    findAccount(_, sub) {
      const [name, ...groups] = sub.split(" ");
      const email = { email: `${name}@example.com`, email_verified: name !== "unverified" };
      return { accountId: sub, claims: () => ({ sub, groups, ...email }) };
    },
  });
  server.on("request", provider.callback());
  console.log(issuer);
});
"""


@contextmanager
def enable_sign_on(client: Client, url: str) -> Iterator[None]:
    """Run a provider, and let people sign in through it at the gateway `url`."""
    command = ["node", "--input-type=module", "--eval", PROGRAM, f"{url}/v1/sign-on/callback"]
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
