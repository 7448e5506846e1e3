"""A pytest plugin with a browser and a signed-in page, and the steps that several tests share."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=30_000)


def run_command(cluster, *arguments):
    environment = {"SEALDEX_URL": cluster["url"], "SEALDEX_API_KEY": cluster["api_key"]}
    command = [os.environ["SEALDEX_BIN"], *arguments]
    return subprocess.check_output(command, env=environment, text=True).strip()


@pytest.fixture(scope="module")
def download_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("downloads")


@pytest.fixture(scope="module")
def browser(download_directory):
    name = os.environ.get("SEALDEX_BROWSER", "chromium")
    path = os.environ.get(name.upper()) or shutil.which(name)
    assert path, f"install {name}, or set {name.upper()} to the path of its binary"
    with sync_playwright() as playwright:
        if name == "firefox":
            # This channel drives an unpatched Firefox through WebDriver BiDi.
            preferences: dict[str, str | float | bool] = {
                "browser.download.folderList": 2,
                "browser.download.dir": str(download_directory),
            }
            yield playwright.firefox.launch(
                channel="moz-firefox",
                executable_path=path,
                downloads_path=download_directory,
                firefox_user_prefs=preferences,
            )
        else:
            yield playwright.chromium.launch(
                executable_path=path, downloads_path=download_directory, args=["--disable-quic"]
            )


@pytest.fixture
def page(browser, cluster):
    """Yield a signed-in page. Fail on a script error, a CSP violation or an outside request."""
    page = browser.new_context().new_page()
    errors, messages, urls = [], [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: messages.append(message.text))
    page.on("request", lambda request: urls.append(request.url))
    page.goto(f"{cluster['url']}/#key={cluster['api_key']}")
    yield page
    page.context.close()
    assert errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
    assert [url for url in urls if not url.removeprefix("blob:").startswith(cluster["url"])] == []


def list_finished_downloads(directory):
    return [path for path in directory.iterdir() if path.suffix not in (".part", ".crdownload")]


def wait_for_download(page, directory, content):
    deadline = time.monotonic() + 30
    while content not in map(Path.read_bytes, list_finished_downloads(directory)):
        assert time.monotonic() < deadline, "the file was not downloaded"
        page.wait_for_timeout(100)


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


def open_hit(page, name):
    page.get_by_role("link", name=name).click()


def sign_in_with_new_key(page, cluster, *arguments):
    page.click("#sign-out")
    submit_api_key(page, run_command(cluster, "api-key", "create", *arguments))
