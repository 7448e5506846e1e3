"""Signing in through a real provider, with groups, grants and walls."""

import socket
import subprocess
import time
import uuid

import httpx
import pytest
from identity_provider import enable_sign_on

from sealdex import Client, SealdexError


@pytest.fixture
def url(cluster, client):
    with enable_sign_on(client, cluster["url"]):
        yield cluster["url"]


@pytest.fixture(autouse=True)
def _reset_cluster(client):
    for matter in "abc":
        client.put_document(matter, ["lease", f"matter:{matter}"])
    for wall in client.access.list_walls():
        client.access.remove_wall(wall["name"])
    client.access.put_group("Litigation", "write", grant=["matter:a", 'matter:"b"'])
    client.access.put_group("library", all_documents=True)


@pytest.fixture(scope="module")
def proxy_url(cluster, tmp_path_factory):
    """Yield the URL of an nginx with default buffer sizes in front of the gateway."""
    directory = tmp_path_factory.mktemp("nginx")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    paths = "".join(f"{module}_temp_path {module};" for module in modules)
    server = f"listen 127.0.0.1:{port}; location / {{ proxy_pass {cluster['url']}; }}"
    (directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {}"
        f"http {{ access_log off; {paths} server {{ {server} }} }}"
    )
    command = ["/usr/sbin/nginx", "-p", str(directory), "-c", "nginx.conf", "-e", "stderr"]
    with subprocess.Popen(command) as process:
        try:
            while not (directory / "nginx.pid").exists():
                assert process.poll() is None, "nginx exited"
                time.sleep(0.05)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.terminate()


def fetch_callback_url(browser, url, login):
    page = browser.get(f"{url}/v1/sign-on/start", follow_redirects=True)
    page = browser.post(page.url, data={"prompt": "login", "login": login}, follow_redirects=True)
    response = browser.post(page.url, data={"prompt": "consent"})
    return browser.get(response.headers["location"]).headers["location"]


def fetch_token(browser, url, login):
    location = browser.get(fetch_callback_url(browser, url, login)).headers["location"]
    return location.removeprefix(f"{url}/#token=")


def sign_in(url, login):
    with httpx.Client(timeout=60) as browser:
        return Client(url, fetch_token(browser, url, login))


def fetch_authorization(browser, url, login):
    return {"Authorization": f"Bearer {fetch_token(browser, url, login)}"}


def search_ids(client):
    return sorted(client.search_documents(["lease"]).ids)


def test_groups_grant_and_walls_hide(url, client):
    with sign_in(url, "associate LITIGATION") as associate:
        identity = associate.access.get_identity()
        assert identity["person"] == "associate@example.com"
        assert identity["permissions"] == ["read", "write"]
        assert search_ids(associate) == ["a", "b"]
        associate.put_document("b", ["lease", "matter:b"])
        client.access.put_wall("conflict", ["matter:a"], groups=["litigation"])
        assert search_ids(associate) == ["b"]
        client.access.remove_wall("conflict")

        with sign_in(url, "partner litigation library") as partner:
            assert search_ids(partner) == ["a", "b", "c"]
            with pytest.raises(SealdexError) as error:
                partner.delete_document("c")
            assert error.value.status == 403
            client.access.remove_group("litigation")
            with pytest.raises(SealdexError, match="lacks"):
                search_ids(associate)
            assert "client_secret" not in client.access.get_sign_on()
            client.access.remove_sign_on()
            with pytest.raises(SealdexError, match="revoked"):
                search_ids(partner)


def test_callback_works_once_and_only_in_the_browser_that_began(url):
    with httpx.Client(timeout=60) as browser, httpx.Client(timeout=60) as other_browser:
        callback_url = fetch_callback_url(browser, url, "associate")
        other_browser.get(f"{url}/v1/sign-on/start")
        assert other_browser.get(callback_url).status_code == 401
        other_browser.cookies = httpx.Cookies(browser.cookies)
        token = browser.get(callback_url).headers["location"].split("=")[1]
        assert other_browser.get(callback_url).status_code == 401
        altered_token = token[:6] + token[6:12].swapcase() + token[12:]
        for bearer, expected_status in [(token, 403), (altered_token, 401)]:
            headers = {"Authorization": f"Bearer {bearer}"}
            assert browser.get(f"{url}/v1/identity", headers=headers).status_code == expected_status


def test_unverified_address_is_refused(url):
    with httpx.Client(timeout=60) as browser:
        response = browser.get(fetch_callback_url(browser, url, "unverified"))
    assert "no verified claim" in response.json()["error"]["message"]


@pytest.mark.parametrize(
    ("vendor", "name"),
    [("entra", "erin"), ("entra", "no-mailbox"), ("okta", "olga"), ("keycloak", "kim")],
)
def test_vendor_defaults_work_with_80_groups_behind_nginx(client, proxy_url, vendor, name):
    guids = " ".join(str(uuid.UUID(int=number)) for number in range(80))
    with (
        enable_sign_on(client, proxy_url, vendor),
        sign_in(proxy_url, f"{name} {guids} litigation") as person,
    ):
        assert person.access.get_identity()["person"] == f"{name}@example.com"
        assert search_ids(person) == ["a", "b"]
        assert client.access.put_wall("conflict", ["matter:a"], groups=["litigation"]) == []
        assert search_ids(person) == ["b"]


def test_omitted_groups_are_refused(cluster, client):
    login = "erin " + " ".join(map(str, range(201)))
    with enable_sign_on(client, cluster["url"], "entra"), httpx.Client(timeout=60) as browser:
        response = browser.get(fetch_callback_url(browser, cluster["url"], login))
    assert "too many groups" in response.json()["error"]["message"]


def test_wall_matches_a_nested_group_but_a_grant_does_not(cluster, client):
    with (
        enable_sign_on(client, cluster["url"], "keycloak"),
        sign_in(cluster["url"], "kim litigation guests/library") as person,
    ):
        for group in ["guests", "library", "/guests/library"]:
            client.access.put_wall("conflict", ["matter:a"], groups=[group])
            assert search_ids(person) == ["b"]


def test_key_gets_no_more_than_its_person(url, client):
    secret = client.access.create_api_key("laptop", "admin", person="pat@example.com")
    with Client(url, secret) as laptop:
        with pytest.raises(SealdexError, match="sign in once"):
            search_ids(laptop)
        sign_in(url, "pat litigation").close()
        assert laptop.access.get_identity()["permissions"] == ["read", "write"]
        assert search_ids(laptop) == ["a", "b"]
        client.access.put_wall("conflict", ["matter:a"], groups=["litigation"])
        assert search_ids(laptop) == ["b"]
        sign_in(url, "pat:patricia library").close()
        assert search_ids(laptop) == ["a", "b", "c"]


def test_walls_and_exceptions_follow_the_subject(url, client):
    names = ["ann@example.com"]
    client.access.put_wall("conflict", ["matter:a"], people=names)
    client.access.put_wall("deal", ["matter:b"], everyone=True, **{"except": names})
    for login, expected_ids in [("1:ann", "bc"), ("1:renamed", "bc"), ("2:ann", "c")]:
        with sign_in(url, f"{login} library") as person:
            assert search_ids(person) == list(expected_ids)
    people = {person["name"]: person for person in client.access.list_people()}
    assert people["renamed@example.com"]["former_names"] == names


def test_sign_out_revokes_tokens_on_every_gateway(cluster, url, client):
    def get_statuses():
        other_url = f"{cluster['gateways'][-1]['url']}/v1/identity"
        return [httpx.get(other_url, headers=headers).status_code for headers in authorizations]

    authorizations = []
    for login in ["sam library", "sam library", "other library"]:
        with httpx.Client(timeout=60) as browser:
            authorizations.append(fetch_authorization(browser, url, login))
    assert get_statuses() == [200, 200, 200]
    httpx.post(f"{url}/v1/sign-out", headers=authorizations[0]).raise_for_status()
    assert get_statuses() == [401, 200, 200]
    client.access.sign_out_person("Sam@example.com")
    with sign_in(url, "sam library") as person:
        assert search_ids(person) == ["a", "b", "c"]
    assert get_statuses() == [401, 401, 200]


@pytest.mark.parametrize("has_valid_token", [True, False])
def test_sign_out_revokes_every_token_of_the_browser(url, has_valid_token):
    def get_status(headers):
        return httpx.get(f"{url}/v1/identity", headers=headers).status_code

    with httpx.Client(timeout=60) as browser:
        tabs = [fetch_authorization(browser, url, "tess library")]
        page = browser.get(f"{url}/v1/sign-on/start", follow_redirects=True)
        tabs.append({"Authorization": f"Bearer {page.url.fragment.removeprefix('token=')}"})
        browser.cookies.delete("_session")
        browser.cookies.delete("_session.legacy")
        tabs.append(fetch_authorization(browser, url, "colleague library"))
        assert list(map(get_status, tabs)) == [200, 200, 200]
        # The browser does not receive this reply, so it keeps its cookies.
        headers = tabs[0] if has_valid_token else {}
        httpx.post(f"{url}/v1/sign-out", headers=headers, cookies=browser.cookies, timeout=60)
        assert list(map(get_status, tabs)) == [401, 401, 401]
        page = browser.get(f"{url}/v1/sign-on/start", follow_redirects=True)
        tabs.append({"Authorization": f"Bearer {page.url.fragment.removeprefix('token=')}"})
        cookie_item = next(
            browser.cookies[name] for name in reversed(list(browser.cookies)) if "sessions" in name
        )
        tabs.append({"Authorization": f"Bearer {cookie_item}"})
        assert list(map(get_status, tabs)) == [401, 401, 401, 200, 401]


def test_sign_out_makes_the_provider_ask_for_a_login(url):
    with httpx.Client(timeout=60) as browser:
        headers = fetch_authorization(browser, url, "no-groups")
        start_url = f"{url}/v1/sign-on/start"
        assert "#token=" in str(browser.get(start_url, follow_redirects=True).url)
        browser.post(f"{url}/v1/sign-out", headers=headers).raise_for_status()
        for _ in range(2):
            assert 'name="login"' in browser.get(start_url, follow_redirects=True).text


def test_failure_is_a_page_for_a_browser(url):
    with httpx.Client(timeout=60, headers={"Accept": "text/html"}) as browser:
        state = httpx.URL(browser.get(f"{url}/v1/sign-on/start").headers["location"]).params[
            "state"
        ]
        parameters = {"state": state, "error": "access_denied", "error_description": "<b>"}
        response = browser.get(f"{url}/v1/sign-on/callback", params=parameters)
    assert response.status_code == 401
    assert response.headers["content-type"].startswith("text/html")
    assert "access_denied &lt;b&gt;" in response.text
