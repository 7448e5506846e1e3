"""The web page in headless Chromium."""

import shutil
from pathlib import Path

import pytest
from harness import check_behavior, known_bug
from mock_provider import MockProvider
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=30_000)


@pytest.fixture
def context(cluster):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        yield browser.new_context()
        browser.close()


def open_page(context, cluster, api_key=None):
    """Sign in with `api_key`, or else through the provider."""
    page = context.new_page()
    page.on("dialog", lambda dialog: dialog.accept())
    page.goto(f"{cluster.url}/#key={api_key}" if api_key else cluster.url)
    if not api_key:
        page.click("#sign-on")
    page.wait_for_selector("#query")
    return page


@pytest.fixture
def page(context, cluster):
    return open_page(context, cluster, cluster.api_key)


def submit_search(page, query):
    page.fill("#query", query)
    page.press("#query", "Enter")


def open_hit(page, query, document_id):
    submit_search(page, query)
    page.get_by_role("link", name=document_id).click()
    expect(page.locator("#document-content")).to_contain_text(query)


def start_upload(page, name, labels=""):
    page.click("#show-upload")
    page.set_input_files("#upload-files", {"name": name, "mimeType": "text/plain", "buffer": b"x"})
    page.fill("#upload-keywords", labels)
    page.click("#start-upload")


def upload_file(page, name, labels):
    start_upload(page, name, labels)
    expect(page.locator("#upload")).to_contain_text("Saved")


def hold_requests(page, method):
    """Return a list that collects the routes of document requests with `method`, unanswered."""
    routes = []
    page.route(
        "**/v1/documents/**",
        lambda route: routes.append(route) if route.request.method == method else route.continue_(),
    )
    return routes


def wait_in_page(page, predicate, timeout):
    """Like `wait_until`, but the handlers of `page` keep running."""
    for _ in range(timeout * 5):
        if predicate():
            return True
        page.wait_for_timeout(200)
    return False


@known_bug("page-keeps-walled-text")
def test_open_document_disappears_behind_a_new_wall(context, cluster):
    cluster.put_document("plan", "takeover price", ["client:orion"])
    page = open_page(context, cluster, cluster.create_api_key("associate"))
    open_hit(page, "takeover", "plan")
    cluster.run_cli("wall", "set", "conflict", "--deny=client:orion", "--person=associate")
    is_hidden = wait_in_page(page, lambda: "takeover price" not in page.inner_text("body"), 10)
    check_behavior(is_hidden, "the text is displayed")


@known_bug("expired-tab-ignores-sign-out")
def test_sign_out_clears_a_tab_whose_sign_in_has_expired(context, cluster):
    MockProvider(cluster, token_seconds=15)
    page = open_page(context, cluster)
    upload_file(page, "hostile bid.txt", "client:orion")
    page.wait_for_timeout(22_000)
    open_page(context, cluster).click("#sign-out")
    page.bring_to_front()
    page.wait_for_timeout(5000)
    check_behavior("hostile bid" not in page.inner_text("body"), "the file name is displayed")


@known_bug("history-outlives-sign-out")
def test_back_after_sign_out_shows_no_query(page, cluster):
    cluster.put_document("plan", "takeover")
    open_hit(page, "takeover", "plan")
    page.click("#close-document")
    page.click("#sign-out")
    page.wait_for_selector("#sign-in")
    page.evaluate("history.back()")
    check_behavior(not wait_in_page(page, lambda: "takeover" in page.url, 10), page.url)


@known_bug("cancelled-upload-is-stored")
def test_upload_that_a_sign_out_cancels_is_absent_or_reported(page, cluster):
    routes = hold_requests(page, "PUT")
    start_upload(page, "a.txt")
    assert wait_in_page(page, lambda: routes, 30)
    # The gateway has stored the file, and the page has no reply yet.
    cluster.upload_file("a.txt", b"x")
    page.click("#close-upload")
    page.click("#sign-out")
    page.wait_for_selector("#sign-in")
    is_reported = "a.txt" in page.inner_text("body")
    check_behavior(is_reported or cluster.get_labels("a.txt") is None, "stored without a report")


@known_bug("page-offers-forbidden-actions")
def test_delete_is_not_offered_without_permission(context, cluster):
    cluster.put_document("plan", "deal", ["matter:2"])
    MockProvider(cluster).select_person("cat", ["readers", "team"])
    cluster.run_cli("group", "set", "readers", "--all-documents")
    cluster.run_cli("group", "set", "team", "--scope=write", "--grant=matter:1")
    page = open_page(context, cluster)
    open_hit(page, "deal", "plan")
    check_behavior(not wait_in_page(page, lambda: page.is_visible("#delete"), 10), "it is offered")


@known_bug("page-hides-outcome-of-delete")
def test_refused_delete_is_reported_after_its_dialog_is_closed(page, cluster):
    cluster.put_document("memo", "lease")
    open_hit(page, "lease", "memo")
    routes = hold_requests(page, "DELETE")
    page.click("#delete")
    assert wait_in_page(page, lambda: routes, 30)
    page.click("#close-document")
    expect(page.locator("#document")).to_be_hidden()
    error = {"error": {"code": "on_hold", "message": "held for Vega"}}
    routes[0].fulfill(status=409, json=error)
    is_reported = wait_in_page(page, lambda: "held for Vega" in page.inner_text("body"), 10)
    check_behavior(is_reported, "the refusal is not displayed")


@known_bug("page-range-exceeds-count")
def test_page_range_stays_within_the_count(page, cluster):
    cluster.import_documents({"id": f"memo-{index}", "text": "lease"} for index in range(30))
    submit_search(page, "lease")
    expect(page.locator("#page-range")).to_contain_text("12 of 30")
    first_ids = page.locator("#results a").all_text_contents()
    for expected in ["24 of 30", "30 of 30"]:
        page.click("#next-page")
        expect(page.locator("#page-range")).to_contain_text(expected)
    cluster.run_cli("delete", *first_ids[:6])
    page.reload()
    expect(page.locator("#page-range")).to_contain_text("of 24")
    check_behavior("30 of 24" not in page.inner_text("#page-range"), "30 of 24")


@known_bug("visible-match-is-not-marked")
def test_visible_match_is_marked(page, cluster):
    cluster.put_document("terms", "ผู้ซื้อต้องชำระเงิน")
    open_hit(page, "ชำระ", "terms")
    check_behavior(page.locator("#document-content mark").count(), "nothing is marked")


@known_bug("page-downloads-other-version")
def test_download_has_the_displayed_version(page, cluster):
    cluster.put_document("memo", "version one")
    open_hit(page, "version", "memo")
    cluster.put_document("memo", "version two")
    downloads = []
    page.on("download", lambda download: downloads.append(download))
    page.click("#download")
    if wait_in_page(page, lambda: downloads, 20):
        text = Path(downloads[0].path()).read_text()
        check_behavior(text in page.inner_text("#document"), text)


@known_bug("page-stores-other-labels")
@pytest.mark.parametrize(
    ("labels", "query"),
    [("client:„Müller, Schmidt“",) * 2, ("client:orion、year:2024", "client:orion")],
    ids=["german-quotes", "ideographic-comma"],
)
def test_upload_stores_the_typed_labels(page, cluster, labels, query):
    upload_file(page, "a.txt", labels)
    check_behavior(cluster.search_ids(query), cluster.get_labels("a.txt"))


@known_bug("page-misreports-small-things")
def test_every_search_of_a_view_is_traced(page, cluster):
    cluster.import_documents({"id": f"memo-{index}", "text": "lease"} for index in range(30))
    requests = []
    page.on("request", lambda request: requests.append(request))
    submit_search(page, "lease")
    expect(page.locator("#result-count")).to_have_text("30 documents")
    searches = [request.post_data_json for request in requests if request.url.endswith("/search")]
    assert searches
    check_behavior(all(search.get("trace") for search in searches), searches)


@known_bug("page-misreports-small-things")
def test_upload_that_a_proxy_answers_with_500_is_not_called_unsaved(page, cluster):
    routes = hold_requests(page, "PUT")
    start_upload(page, "a.txt")
    assert wait_in_page(page, lambda: routes, 30)
    cluster.upload_file("a.txt", b"x")
    routes[0].fulfill(status=500, body="proxy error")
    is_misreported = wait_in_page(page, lambda: "not saved" in page.inner_text("#upload"), 10)
    check_behavior(not is_misreported, "the stored file is reported as not saved")
