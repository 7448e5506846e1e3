"""Signing in through a real provider, with groups, grants and walls."""

import httpx
import pytest
from identity_provider import enable_sign_on

from sealdex import Client, SealdexError


@pytest.fixture
def url(cluster, client):
    with enable_sign_on(client, cluster["url"]):
        yield cluster["url"]


def fetch_callback_url(browser, url, login):
    page = browser.get(f"{url}/v1/sign-on/start", follow_redirects=True)
    page = browser.post(page.url, data={"prompt": "login", "login": login}, follow_redirects=True)
    response = browser.post(page.url, data={"prompt": "consent"})
    return browser.get(response.headers["location"]).headers["location"]


def sign_in(url, login):
    with httpx.Client(timeout=60) as browser:
        location = browser.get(fetch_callback_url(browser, url, login)).headers["location"]
    return Client(url, location.removeprefix(f"{url}/#token="))


def search_ids(client):
    return sorted(client.search_documents(["lease"]).ids)


def test_groups_grant_and_walls_hide(url, client):
    for matter in "abc":
        client.put_document(matter, ["lease", f"matter:{matter}"])
    client.access.put_group("Litigation", "write", grant=["matter:a", "matter: b"])
    client.access.put_group("library", all_documents=True)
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
