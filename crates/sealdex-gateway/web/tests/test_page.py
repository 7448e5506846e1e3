"""The web page in headless Chromium, with the fixtures of the Python client's tests."""

import os
import shutil
import signal
import subprocess

import pytest
from playwright.sync_api import expect, sync_playwright

from sealdex import Put

CASE_IDS = [f"case-{index:02}" for index in range(30)]
expect.set_options(timeout=30_000)


def run_command(cluster, *arguments):
    environment = {"SEALDEX_URL": cluster["url"], "SEALDEX_API_KEY": cluster["api_key"]}
    command = [os.environ["SEALDEX_BIN"], *arguments]
    return subprocess.check_output(command, env=environment, text=True).strip()


@pytest.fixture(scope="module")
def browser(cluster, client):
    client.apply_batch(
        Put(case_id, [f"year:{2000 + index}"], "Litigation notes")
        for index, case_id in enumerate(CASE_IDS)
    )
    run_command(cluster, "compact")
    path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert path, "install chromium, or set CHROMIUM to the path of a Chrome binary"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=["--disable-quic"])


@pytest.fixture
def page(browser, cluster):
    """Yield a signed-in page. Fail on a script error, a CSP violation or an outside request."""
    page = browser.new_page()
    errors, messages, urls = [], [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: messages.append(message.text))
    page.on("request", lambda request: urls.append(request.url))
    page.goto(f"{cluster['url']}/#key={cluster['api_key']}")
    yield page
    page.close()
    assert errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
    assert [url for url in urls if not url.removeprefix("blob:").startswith(cluster["url"])] == []


def submit_search(page, query):
    page.fill("#query", query)
    page.press("#query", "Enter")


def submit_api_key(page, api_key):
    page.fill("#api-key", api_key)
    with page.expect_navigation():
        page.press("#api-key", "Enter")


def upload_files(page, contents):
    files = [
        {"name": name, "mimeType": "text/plain", "buffer": content}
        for name, content in contents.items()
    ]
    page.set_input_files("#upload-files", files)
    page.click("#start-upload")


def test_paging_lists_every_result_once(page, cluster):
    assert cluster["api_key"] not in page.url
    submit_search(page, "LITIGATION")
    expect(page.locator("#result-count")).to_have_text("30 documents")
    expect(page.locator("#search-time")).to_contain_text("ms")
    ids: list[str] = []
    for last in [12, 24, 30]:
        if ids:
            page.click("#next-page")
        expect(page.locator("#page-range")).to_contain_text(f"{last} of 30")
        ids += page.locator("#results button").all_text_contents()
    assert sorted(ids) == CASE_IDS
    expect(page.locator("#next-page")).to_be_disabled()
    page.click("#previous-page")
    expect(page.locator("#results button")).to_have_text(ids[12:24])


def test_failed_search_replaces_results_and_trace(page):
    submit_search(page, "litigation year:2003..2005 -year:2004")
    expect(page.locator("#result-count")).to_have_text("2 documents")
    expect(page.locator("#trace li").first).to_contain_text("Round 1")
    submit_search(page, "-draft")
    expect(page.locator("#search-error")).to_contain_text("at least one keyword")
    expect(page.locator("#results li, #trace li")).to_have_count(0)


def test_upload_open_download_and_delete(page, client):
    content = "Zoë's sublease".encode()
    page.click("#show-upload")
    page.fill("#upload-keywords", "client:acme, force majeure,")
    upload_files(page, {"memo #1.txt": content, "scan.bin": bytes(range(256))})
    expect(page.locator("#upload-report .warning")).to_contain_text("scan.bin: saved, but no text")
    page.once("dialog", lambda dialog: dialog.dismiss())
    upload_files(page, {"memo #1.txt": b"a replacement that is declined"})
    expect(page.locator("#upload-report")).to_have_text("memo #1.txt: skipped")
    page.fill("#upload-keywords", "second")
    page.once("dialog", lambda dialog: dialog.accept())
    upload_files(page, {"memo #1.txt": content})
    expect(page.locator("#upload-report")).to_contain_text("memo #1.txt: saved")
    assert client.get_document("memo #1.txt").keywords == ["client:acme", "force majeure", "second"]
    page.click("#close-upload")

    submit_search(page, 'zoë "force majeure"')
    page.get_by_role("button", name="memo #1.txt").click()
    expect(page.locator("#document-content")).to_have_text("Zoë's sublease")
    with page.expect_download() as download:
        page.click("#download")
    assert download.value.path().read_bytes() == content
    page.once("dialog", lambda dialog: dialog.accept())
    page.click("#delete")
    expect(page.locator("#result-count")).to_have_text("0 documents")
    assert client.get_document("memo #1.txt") is None


def test_markup_is_shown_as_text(page, client):
    markup = "<img src=x><b>bold</b>"
    client.put_document(markup, [markup], markup)
    submit_search(page, f'"{markup}"')
    page.get_by_role("button", name=markup).click()
    for part in ["id", "keywords", "content"]:
        expect(page.locator(f"#document-{part}")).to_have_text(markup)
    expect(page.locator("img, b")).to_have_count(0)


def test_invalid_and_restricted_keys(page, cluster):
    page.click("#sign-out")
    submit_api_key(page, "wrong")
    expect(page.locator("#sign-in-error")).to_contain_text("not valid")
    api_key = run_command(cluster, "api-key", "create", "guest", "--require", "year:2007")
    submit_api_key(page, api_key)
    submit_search(page, "litigation")
    expect(page.locator("#results button")).to_have_text(["case-07"])
    expect(page.locator("#sidebar")).to_be_hidden()


def test_killed_server_is_shown(page, cluster):
    expect(page.locator("#health")).to_have_text("Healthy")
    os.kill(cluster["servers"][0]["pid"], signal.SIGKILL)
    expect(page.locator("#health")).to_have_text("Degraded")
    expect(page.locator("#servers .error")).to_have_count(1)
    submit_search(page, "litigation")
    expect(page.locator("#result-count")).to_have_text("30 documents")
