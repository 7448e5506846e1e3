"""API keys, groups, walls and sign-on. The keyword arguments are the fields of the HTTP API."""

from typing import Any

from sealdex._transport import Transport, build_path


class AsyncAccess:
    """The access control of a cluster, as `AsyncClient.access`. Most methods need admin."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    async def get_identity(self) -> dict[str, Any]:
        """Return the caller's name and permissions."""
        return dict(await self._request_json("GET", "identity"))

    async def create_api_key(self, /, name: str, scope: str = "read", **fields: object) -> str:
        """Create a key and return its secret."""
        body = {"name": name, "scope": scope, **fields}
        return str((await self._request_json("POST", "api-keys", json=body))["key"])

    async def list_api_keys(self) -> list[dict[str, Any]]:
        """Return all keys but the built-in one, without their secrets."""
        return list((await self._request_json("GET", "api-keys"))["api_keys"])

    async def revoke_api_key(self, name: str) -> None:
        """Make every gateway refuse the key `name`."""
        await self._request_json("DELETE", "api-keys/{name}", name)

    async def put_group(self, /, name: str, scope: str = "read", **fields: object) -> None:
        """Create or replace the rights of the identity provider's group `name`."""
        await self._request_json("PUT", "groups/{name}", name, json={"scope": scope, **fields})

    async def list_groups(self) -> list[dict[str, Any]]:
        """Return all groups."""
        return list((await self._request_json("GET", "groups"))["groups"])

    async def remove_group(self, name: str) -> None:
        """Remove the rights of the group `name`."""
        await self._request_json("DELETE", "groups/{name}", name)

    async def put_wall(self, /, name: str, deny: list[str], **fields: object) -> list[str]:
        """Create or replace the wall `name`, which hides the documents with a label of `deny`.

        Return a warning for each person or group that matches nobody known.
        """
        reply = await self._request_json("PUT", "walls/{name}", name, json={"deny": deny, **fields})
        return list(reply["warnings"])

    async def list_walls(self) -> list[dict[str, Any]]:
        """Return all walls."""
        return list((await self._request_json("GET", "walls"))["walls"])

    async def remove_wall(self, name: str) -> None:
        """Remove the wall `name`."""
        await self._request_json("DELETE", "walls/{name}", name)

    async def put_sign_on(self, /, **fields: object) -> None:
        """Set the identity provider, and sign everyone out."""
        await self._request_json("PUT", "sign-on", json=fields)

    async def get_sign_on(self) -> dict[str, Any]:
        """Return the sign-on settings, without the client secret."""
        return dict(await self._request_json("GET", "sign-on"))

    async def remove_sign_on(self) -> None:
        """Remove the identity provider, and sign everyone out."""
        await self._request_json("DELETE", "sign-on")

    async def list_people(self) -> list[dict[str, Any]]:
        """Return the people who have signed in."""
        return list((await self._request_json("GET", "people"))["people"])

    async def sign_out_person(self, name: str) -> None:
        """Revoke every sign-in token of the person with the name or ID `name`."""
        await self._request_json("POST", "people/{name}/sign-out", name)

    async def sign_out(self) -> None:
        """Revoke the sign-in token of this client. This needs no scope."""
        await self._request_json("POST", "sign-out")

    async def _request_json(
        self, method: str, route: str, name: str | None = None, **body: Any
    ) -> Any:
        path = f"/v1/{route}" if name is None else build_path(f"/v1/{route}", name=name)
        return await self._transport.send_request(method, path, **body)
