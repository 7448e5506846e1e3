"""The web page in headless Chromium and Firefox, with the fixtures of the Python client's tests."""

import json
import os
import signal
import ssl
import time
import zipfile
from pathlib import Path
from urllib.request import Request, urlopen

import pytest
from browser_fixtures import (
    list_finished_downloads,
    open_hit,
    run_command,
    sign_in_with_new_key,
    submit_api_key,
    submit_search,
    upload_files,
    wait_for_download,
)
from download_proxy import DownloadProxy
from identity_provider import enable_sign_on
from playwright.sync_api import expect

from sealdex import Client, Put, SealdexError

CASE_IDS = [f"case-{index:02}" for index in range(30)]
FIXTURE_DIRECTORY = Path(__file__).parents[3] / "sealdex-extract/tests/fixtures"


@pytest.fixture(scope="module")
def browser(browser, cluster, client):
    # Servers see a search only once the collection has a million pairs, and other keywords
    # have filled the resident set.
    filler_keywords = [f"filler{index}" for index in range(10_000)]
    client.apply_batch(
        Put(f"filler-{index}", filler_keywords[index % 10 :: 10]) for index in range(1000)
    )
    run_command(cluster, "compact")
    client.apply_batch(
        Put(case_id, [f"year:{2000 + index}"], "Litigation notes")
        for index, case_id in enumerate(CASE_IDS)
    )
    run_command(cluster, "compact")
    return browser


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
        ids += page.locator("#results a").all_text_contents()
    assert sorted(ids) == CASE_IDS
    expect(page.locator("#next-page")).to_be_disabled()
    page.click("#previous-page")
    expect(page.locator("#results a")).to_have_text(ids[12:24])


def test_hits_are_listed_before_the_count_arrives(page):
    # Delays each request for a count until the test calls `sendCountRequests`.
    page.evaluate("""() => {
        const { promise, resolve } = Promise.withResolvers();
        const fetchNow = fetch;
        window.sendCountRequests = resolve;
        window.fetch = async (url, options) => {
            if (String(url).endsWith("search") && JSON.parse(options.body).count !== false)
                await promise;
            return fetchNow(url, options);
        };
    }""")
    submit_search(page, '"litigation notes"')
    expect(page.locator("#results a")).to_have_count(12)
    expect(page.locator("#result-count")).to_have_text("Counting…")
    page.evaluate("sendCountRequests()")
    expect(page.locator("#result-count")).to_have_text("30 documents")


def test_failed_search_replaces_results_and_trace(page):
    submit_search(page, "litigation year:2003..2005 -year:2004")
    expect(page.locator("#result-count")).to_have_text("2 documents")
    expect(page.locator("#trace li").first).to_contain_text("Round 1")
    submit_search(page, "-draft")
    expect(page.locator("#search-error")).to_contain_text("at least one keyword")
    expect(page.locator("#results li, #trace li")).to_have_count(0)


def test_upload_open_download_and_delete(page, client, download_directory):
    content = "Zoë's sublease".encode()
    page.click("#show-upload")
    page.fill("#upload-keywords", "client:acme, force majeure,")
    upload_files(page, {"memo #1.txt": content, "scan.bin": bytes(range(256))})
    expect(page.locator("#upload-report .warning")).to_contain_text("scan.bin: saved, but no text")
    expect(page.locator("#upload-progress")).to_have_text("Saved 2 of 2 files.")
    expect(page.locator("#upload-report .chips li").first).to_have_text("client:acme")
    expect(page.locator("#upload-keywords")).to_have_value("")
    upload_files(page, {"memo #1.txt": b"a replacement that is declined", "scan.bin": b"too"})
    expect(page.locator("#conflict-list > li")).to_have_count(2)
    assert not page.evaluate("dispatchEvent(new Event('beforeunload', {cancelable: true}))")
    page.click("#skip-existing")
    expect(page.locator("#upload-report")).to_have_text("memo #1.txt: skippedscan.bin: skipped")
    page.fill("#upload-keywords", "Client:Acme, force majeure, second")
    upload_files(page, {"memo #1.txt": content})
    page.click("#replace-existing")
    expect(page.locator("#upload-report")).to_contain_text("memo #1.txt: saved")
    assert client.get_document("memo #1.txt").keywords == ["client:acme", "force majeure", "second"]
    page.click("#close-upload")

    submit_search(page, 'zoë "force majeure"')
    open_hit(page, "memo #1.txt")
    expect(page.locator("#document-content")).to_have_text("Zoë's sublease")
    page.click("#download")
    wait_for_download(page, download_directory, content)
    page.once("dialog", lambda dialog: dialog.accept())
    page.click("#delete")
    expect(page.locator("#result-count")).to_have_text("0 documents")
    assert client.get_document("memo #1.txt") is None


def test_mailbox_and_its_messages_link_to_each_other(page, client):
    head = "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nSubject: Note\n\n"
    page.click("#show-upload")
    page.fill("#upload-keywords", "custodian:ann")
    upload_files(page, {"ann.mbox": f"{head}A kickback\n\n{head}A sandwich\n".encode()})
    expect(page.locator("#upload-report")).to_contain_text("ann.mbox: saved as 2 documents")
    page.click("#close-upload")
    submit_search(page, "kickback")
    page.click("#results a")
    expect(page.locator("#document-content")).not_to_contain_text("sandwich")
    page.click("#document-container a")
    expect(page.locator("#document-note")).to_contain_text("has 2 documents")
    expect(page.locator("#document-content a")).to_have_count(2)
    page.once("dialog", lambda dialog: "every document in it" in dialog.message and dialog.accept())
    page.click("#delete")
    expect(page.locator("#result-count")).to_have_text("0 documents")
    assert client.search_documents(["custodian:ann"]).ids == []


def test_message_and_its_attachment_link_to_each_other(page, client, tmp_path):
    (tmp_path / "a.eml").write_text(
        "From: a@a.example\nContent-Type: multipart/mixed; boundary=b\n\n--b\n\nA cover\n"
        "--b\nContent-Disposition: attachment; filename=prices.txt\n\nA rebate\n--b--\n"
    )
    client.upload_file("a.eml", tmp_path / "a.eml", expand_attachments=True)
    submit_search(page, "rebate")
    page.click("#results a")
    page.click("#document-family a")
    expect(page.locator("#document-content")).to_contain_text("A cover")
    expect(page.locator("#document-family")).to_have_text("Attachments: prices.txt")
    client.delete_document("a.eml")


def test_markup_is_shown_as_text(page, client):
    markup = "<img src=x><b>bold</b>"
    client.put_document(markup, [markup], markup)
    submit_search(page, f'"{markup}"')
    open_hit(page, markup)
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
    expect(page.locator("#results a")).to_have_text(["case-07"])
    expect(page.locator("#identity")).to_have_text("guest (read only)")
    with Client(cluster["url"], api_key) as guest, pytest.raises(SealdexError, match="case-08"):
        guest.get_text("case-08")
    open_hit(page, "case-07")
    expect(page.locator("#download")).to_be_visible()
    for selector in ["#sidebar", "#show-upload", "#delete"]:
        expect(page.locator(selector)).to_be_hidden()


def test_hits_have_details_and_open_as_marked_text(page, client, tmp_path):
    for day in [1, 9, 5]:
        path = tmp_path / f"mail-{day}.eml"
        path.write_text(
            f"From: ada@firm.example\nDate: {day} Aug 2002 23:00:00 -0500\n"
            "Content-Transfer-Encoding: quoted-printable\n\n"
            + "Filler text.\n" * 200
            + "The Land=\nlord claims force majeure, not force."
        )
        client.upload_file(f"mail/{day}", path, ["matter:17"])
    submit_search(page, 'matter:17 landlord "force majeure"')
    page.select_option("#sort", "date")
    expect(page.locator("#results a")).to_have_text(["mail-9.eml", "mail-5.eml", "mail-1.eml"])
    hit = page.locator("#results > li").first
    expect(hit.locator("time")).to_have_text("Aug 9, 2002")
    expect(hit.locator(".chips")).to_have_text("matter:17")
    expect(hit.locator("mark")).to_have_text(["Landlord", "force majeure"])
    open_hit(page, "mail-9.eml")
    expect(page.locator("mark.current")).to_be_in_viewport()
    expect(page.locator("#document-content")).not_to_contain_text("quoted-printable")
    page.click("#next-match")
    expect(page.locator("mark.current")).to_have_text("force majeure")


def test_scan_has_an_excerpt_and_opens_as_text(page, client):
    client.upload_file("scan", FIXTURE_DIRECTORY / "scan.pdf")
    submit_search(page, '"thirty days"')
    expect(page.locator("#results mark")).to_have_text("thirty days")
    open_hit(page, "scan.pdf")
    expect(page.locator("#document-content")).to_contain_text("Notice of default")


def test_history_restores_search_page_and_document(page):
    submit_search(page, "litigation")
    # A later page has a range only if the first one was left with its count.
    expect(page.locator("#page-range")).to_contain_text("12 of 30")
    page.click("#next-page")
    expect(page.locator("#page-range")).to_contain_text("24 of 30")
    expect(page.locator("#result-count")).to_be_focused()
    link = page.locator("#results a").last
    case_id = link.text_content()
    link.press("Enter")
    expect(page.locator("#document-content")).to_have_text("Litigation notes")
    document_key = page.evaluate("history.state")
    page.keyboard.press("Escape")
    expect(link).to_be_focused()
    expect(link).to_be_in_viewport()
    page.wait_for_function("(key) => history.state !== key", arg=document_key)
    page.evaluate("history.back()")
    expect(page.locator("#document-id")).to_have_text(case_id)
    page.reload()
    expect(page.locator("#document-id")).to_have_text(case_id)
    expect(page.locator("#page-range")).to_contain_text("24 of 30")


def test_best_hits_come_first_in_one_request(page, client):
    client.apply_batch(
        Put(f"easement-{index}", [], "easement" if index == 7 else "filler " * 200 + "easement")
        for index in range(20)
    )
    expect(page.locator("#query")).to_be_focused()
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    submit_search(page, "easement")
    expect(page.locator("#results a").first).to_have_text("easement-7")
    expect(page.locator("#results > li:has(mark)")).to_have_count(12)
    expect(page.locator("#result-count")).to_have_text("20 documents")
    assert [url for url in urls if "/documents/" in url] == []


def test_facets_histogram_and_labels_narrow_the_results(page, client):
    client.apply_batch(
        Put(
            f"deed-{index}",
            [
                f"county:<b>{index % 8}",
                f"date:{1950 + index}-0{1 + index % 2}-01",
                f"folio:{index}",
            ],
            "A deed",
        )
        for index in range(50)
    )
    count = page.locator("#result-count")
    submit_search(page, "deed OR absent")
    values = page.locator("#facets [aria-label=county] li:visible")
    expect(values).to_have_text(["<b>07", "<b>17", "<b>26", "<b>36", "<b>46"])
    expect(page.locator("#facets h3")).to_have_text(["Date", "county"])
    page.click("#facets .more")
    expect(values).to_have_count(8)
    page.get_by_label("1960\u20131964: 5 documents").click()
    expect(count).to_have_text("5 documents")
    page.get_by_label("1961: 1 document").click()
    page.get_by_label("Feb 1961: 1 document").click()
    expect(page.locator("#results a")).to_have_text(["deed-11"])
    page.click("#results .chips >> text=county:<b>3")
    expect(page.locator("#filters li")).to_have_text(["county:<b>3", "Feb 1961"])
    page.get_by_label("Remove the filter Feb 1961").click()
    expect(count).to_have_text("6 documents")
    link = page.get_attribute("#search-link", "href")
    page.click("#facets [aria-pressed=true]")
    expect(count).to_have_text("50 documents")
    page.evaluate("(link) => void (location.hash = link)", link)
    expect(count).to_have_text("6 documents")


def test_selected_hits_are_exported_and_labeled(page, client, download_directory):
    client.apply_batch(Put(f"lien-{index}", [], "A lien") for index in range(14))
    submit_search(page, "lien")
    page.check("#results input >> nth=3")
    ids = [page.inner_text("#results a >> nth=3")]
    page.click("#next-page")
    expect(page.locator("#results a")).to_have_count(2)
    page.check("#select-page")
    ids += page.locator("#results a").all_text_contents()
    expect(page.locator("#selection-count")).to_have_text("3 selected")
    page.click("#export-selection")
    deadline = time.monotonic() + 30
    while not (paths := [*filter(zipfile.is_zipfile, list_finished_downloads(download_directory))]):
        assert time.monotonic() < deadline, "the archive was not downloaded"
        page.wait_for_timeout(100)
    with zipfile.ZipFile(paths[0]) as archive:
        rows = archive.read("manifest.csv").decode().splitlines()[1:]
    assert [row.split(",")[0] for row in rows] == sorted(ids)

    client.delete_document(ids[0])
    page.click("#export-selection")
    expect(page.locator("#notices")).to_contain_text("no longer matches")
    page.fill("#selection-labels", "tag: hot")
    page.click("#label-selection")
    expect(page.locator("#notices")).to_contain_text("tag:hot")
    page.fill("#selection-labels", "tag:hot")
    page.click("#label-selection")
    expect(page.locator("#notices")).to_contain_text("to 2 of 3 documents")
    assert sorted(client.search_documents(["tag:hot"]).ids) == sorted(ids[1:])
    expect(page.locator("#selection-count")).to_have_text("1 selected")
    submit_search(page, "tag:hot")
    expect(page.locator("#selection-count")).to_have_text("Select this page")


def test_wall_removes_a_value_from_the_facets(page, cluster, client):
    client.apply_batch(Put(f"plat-{index}", ["type:plat", "client:a"]) for index in range(20))
    sign_in_with_new_key(page, cluster, "surveyor", "--deny", "client:walled")
    submit_search(page, "type:plat")
    expect(page.locator("#results a")).to_have_count(12)
    shown_ids = page.locator("#results a").all_text_contents()
    other_id = min({f"plat-{index}" for index in range(20)} - set(shown_ids))
    client.change_labels(other_id, ["client:b"])
    values = page.locator("#facets [aria-label=client] li")
    expect(values).to_have_text(["a20", "b1"])
    client.change_labels(other_id, ["client:walled"])
    expect(values).to_have_text(["a19"])


def test_search_works_without_relevance_and_facets_during_an_upgrade(page):
    page.evaluate(
        """() => {
            const send = window.fetch;
            const error = { code: "unavailable", message: "", cause: "migration" };
            window.fetch = async (url, options) =>
                /"relevance"|"facets"/.test(options.body ?? "")
                    ? Response.json({ error }, { status: 503 })
                    : send(url, options);
        }"""
    )
    submit_search(page, "litigation")
    expect(page.locator("#result-count")).to_have_text("30 documents")
    expect(page.locator("#sort")).to_have_value("date")
    expect(page.locator("#facets")).to_contain_text("unavailable")


def test_waiting_or_failed_search_shows_no_old_state(page):
    submit_search(page, "litigation")
    expect(page.locator("#results a")).to_have_count(12)
    expect(page.locator("#health")).to_have_text("Healthy")
    held_routes = []
    page.route("**/v1/search", lambda route: held_routes.append(route))
    submit_search(page, "notes")
    expect(page.locator("#results a")).to_have_count(0)
    expect(page.locator("#health")).to_have_text("Search waiting")
    error = {"code": "unavailable", "message": "server s1.example:7701 is unreachable"}
    held_routes[0].fulfill(status=503, json={"error": error})
    expect(page.locator("#search-error")).to_contain_text("temporarily unavailable")
    expect(page.locator("#health")).to_have_text("Search failed")
    expect(page.locator("body")).not_to_contain_text("s1.example")


def test_hits_are_shown_before_the_count(page):
    page.evaluate(
        """() => {
            const send = window.fetch;
            window.fetch = async (url, options) => {
                if (url === "v1/search" && JSON.parse(options.body).count !== false)
                    await new Promise((resolve, reject) => (window.count = { resolve, reject }));
                return send(url, options);
            };
        }"""
    )
    submit_search(page, "litigation")
    expect(page.locator("#results mark")).to_have_count(12)
    expect(page.locator("#result-count")).to_have_text("Counting…")
    page.evaluate("count.resolve()")
    expect(page.locator("#result-count")).to_have_text("30 documents")
    page.click("#next-page")
    expect(page.locator("#result-count")).to_have_text("Counting…")
    page.evaluate("count.reject()")
    expect(page.locator("#result-count")).to_have_text("The count is unavailable")
    expect(page.locator("#results mark")).to_have_count(12)


def drop_update_replies(page, reply_count):
    """Let the next `reply_count` puts and deletes reach the gateway, and fail without a status."""
    page.evaluate(
        """(count) => {
            const send = window.fetch;
            window.fetch = async (url, options) => {
                const response = await send(url, options);
                if (options.method === "DELETE" && count-- > 0) throw new TypeError("no reply");
                return response;
            };
            window.XMLHttpRequest = class extends XMLHttpRequest {
                #isDropped = count-- > 0;
                get status() { return this.#isDropped ? 0 : super.status; }
            };
        }""",
        reply_count,
    )


def test_upload_with_lost_replies_is_not_reported_as_failed(page, client):
    page.click("#show-upload")
    drop_update_replies(page, 1)
    upload_files(page, {"retried.txt": b"retried"})
    expect(page.locator("#upload-report")).to_contain_text("retried.txt: saved with")
    drop_update_replies(page, 100)
    upload_files(page, {"unconfirmed.txt": b"unconfirmed"})
    expect(page.locator("#upload-report .warning")).to_contain_text("could not confirm")
    assert client.get_document("unconfirmed.txt") is not None


def test_expired_retry_keeps_its_index_and_is_an_unknown_outcome(page, client):
    client.put_document("expiring", [], "expiring")
    submit_search(page, "expiring")
    open_hit(page, "expiring")
    # The first delete loses its reply, and the log then passes the deduplication window.
    page.evaluate("""() => {
        const send = window.fetch;
        const headers = { "Sealdex-Log-Index": "9000000" };
        window.sentIndexes = [];
        window.fetch = async (url, options) => {
            if (options.method !== "DELETE") return send(url, options);
            const index = options.headers.get("Sealdex-Log-Index");
            if (sentIndexes.push(index) === 1) throw new TypeError("no reply");
            return new Response("{}", { status: index === "9000000" ? 200 : 428, headers });
        };
    }""")
    page.once("dialog", lambda dialog: dialog.accept())
    page.click("#delete")
    expect(page.locator("#document-error")).to_contain_text("could not confirm")
    first_index, second_index = page.evaluate("sentIndexes")
    assert first_index == second_index != "0"


def test_delete_is_conditional_and_survives_a_lost_reply(page, client):
    client.put_document("draft", [], "superseded")
    submit_search(page, "superseded")
    open_hit(page, "draft")
    expect(page.locator("#document-content")).to_have_text("superseded")
    client.put_document("draft", [], "superseded again")
    page.on("dialog", lambda dialog: dialog.accept())
    page.click("#delete")
    expect(page.locator("#document-error")).to_contain_text("Someone else has just changed")
    page.reload()
    expect(page.locator("#document-content")).to_have_text("superseded again")
    drop_update_replies(page, 1)
    page.click("#delete")
    expect(page.locator("#result-count")).to_have_text("0 documents")


def test_upload_does_not_mix_the_labels_of_two_clients(page, client):
    client.put_document("notes.txt", ["client:acme", "type:note"], "first")
    original = client.get_document("notes.txt")
    page.click("#show-upload")
    page.fill("#upload-keywords", "client:globex, type:note")
    upload_files(page, {"notes.txt": b"second", "agenda.txt": b"agenda"})
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 2 files.")
    expect(page.locator("#upload-report .error")).to_contain_text("Enter an ID prefix")
    page.fill("#upload-prefix", "globex/")
    page.click("#start-upload")
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
    assert client.get_document("notes.txt") == original
    assert client.get_document("globex/notes.txt").keywords == ["client:globex", "type:note"]


def test_upload_compares_labels_as_the_gateway_does(page, client):
    client.put_document("will.txt", ["client:Ak\u0131n"], "first")
    client.put_document("deed.txt", ["client:\u0130zmir Port"], "first")
    original = client.get_document("will.txt")
    page.click("#show-upload")
    page.fill("#upload-keywords", "client:Akin")
    upload_files(page, {"will.txt": b"second"})
    expect(page.locator("#upload-report .error")).to_contain_text("other labels")
    assert client.get_document("will.txt") == original
    page.fill("#upload-keywords", "client:\u0130zmir Port")
    upload_files(page, {"deed.txt": b"second"})
    page.click("#replace-existing")
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
    assert client.get_content("deed.txt") == b"second"


def test_upload_refuses_files_with_one_name(page, client):
    client.put_document("letter.txt", [], "stored")
    files = [
        {"name": name, "mimeType": "text/plain", "buffer": content}
        for name, content in [("letter.txt", b"alpha"), ("letter.txt", b"beta"), ("b.txt", b"b")]
    ]
    page.click("#show-upload")
    page.set_input_files("#upload-files", files)
    page.click("#start-upload")
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 3 files.")
    expect(page.locator("#upload-report .error")).to_contain_text(["have this name"] * 2)
    assert client.get_content("letter.txt") == b"stored"


def test_upload_keeps_quotation_marks_and_percent_signs_of_a_file_name(page, client):
    names = ['The "Vega" memo.txt', "rate %22.txt", 'Both "Vega" and %22.txt']
    page.click("#show-upload")
    page.fill("#upload-prefix", "names/")
    upload_files(page, dict.fromkeys(names, b"body"))
    expect(page.locator("#upload-progress")).to_have_text("Saved 3 of 3 files.")
    assert [client.get_document(f"names/{name}").file_name for name in names] == names
    assert client.search_documents(query="name:vega").count == 2


def test_refused_upload_gives_the_reason_and_keeps_the_form(page, cluster):
    sign_in_with_new_key(page, cluster, "clerk", "--scope", "write", "--require", "matter:1")
    page.click("#show-upload")
    page.fill("#upload-keywords", "matter:2")
    upload_files(page, {"refused.txt": b"refused"})
    expect(page.locator("#upload-report .error")).to_contain_text("is outside the keywords")
    expect(page.locator("#upload-keywords")).to_have_value("matter:2")
    page.fill("#upload-keywords", "matter:1")
    page.click("#start-upload")
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")


def test_expiry_during_an_upload_keeps_the_report(page, cluster):
    sign_in_with_new_key(page, cluster, "temporary", "--scope", "write")
    submit_search(page, "litigation")
    page.evaluate(
        """() => {
            window.XMLHttpRequest = class extends XMLHttpRequest {
                send(form) {
                    if (form.get("file").name === "1.txt") super.send(form);
                    else window.resumeUpload = () => super.send(form);
                }
            };
        }"""
    )
    page.click("#show-upload")
    upload_files(page, {"1.txt": b"one", "2.txt": b"two", "3.txt": b"three"})
    expect(page.locator("#upload-report")).to_contain_text("2.txt: sending")
    run_command(cluster, "api-key", "revoke", "temporary")
    expect(page.locator("#upload-error")).to_contain_text("expired")
    page.evaluate("resumeUpload()")
    expected_rows = ["1.txt: saved", "2.txt: not saved", "3.txt: not saved"]
    expect(page.locator("#upload-report > li")).to_contain_text(expected_rows)
    expect(page.locator("#results")).to_be_hidden()
    page.click("#close-upload")
    expect(page.locator("#sign-in-error")).to_contain_text("expired")


def test_search_works_after_a_wall_is_set(page, cluster, client):
    sign_in_with_new_key(page, cluster, "walled", "--person", "walled@example.com")
    expect(page.locator("#health")).to_have_text("Healthy")
    # A hidden tab does not poll the status, so the search is the first request behind the wall.
    page.evaluate("void Object.defineProperty(document, 'hidden', { value: true })")
    client.access.put_wall("conflict", ["year:2003"], people=["walled@example.com"])
    submit_search(page, "litigation")
    expect(page.locator("#result-count")).to_have_text("29 documents")
    expect(page.locator("#sidebar")).to_be_hidden()


def test_sign_out_reaches_open_and_restored_tabs(page, cluster):
    open_tab, restored_tab = page.context.new_page(), page.context.new_page()
    for tab in [open_tab, restored_tab]:
        tab.goto(f"{cluster['url']}/#key={cluster['api_key']}&q=litigation")
        expect(tab.locator("#result-count")).to_have_text("30 documents")
    restored_tab.goto(f"{cluster['url']}/style.css")
    page.bring_to_front()
    page.click("#sign-out")
    expect(open_tab.locator("#sign-in")).to_be_visible()
    assert "litigation" not in open_tab.url + open_tab.evaluate("JSON.stringify(sessionStorage)")
    restored_tab.goto(cluster["url"])
    expect(restored_tab.locator("#sign-in")).to_be_visible()


def test_wall_removes_displayed_documents(page, cluster, client):
    client.put_document("plan", ["client:orion"], "takeover price")
    client.put_document("bid", ["client:vega"], "takeover bid")
    sign_in_with_new_key(page, cluster, "associate")
    submit_search(page, "takeover")
    # At the second wall, the caller is restricted already.
    for label, document_id, remaining_ids in [("orion", "plan", ["bid"]), ("vega", "bid", [])]:
        open_hit(page, document_id)
        expect(page.locator("#document-content")).to_contain_text("takeover")
        with Client(cluster["gateways"][1]["url"], cluster["api_key"]) as other_gateway:
            other_gateway.access.put_wall(label, [f"client:{label}"], people=["associate"])
        expect(page.locator("#document-error")).to_contain_text("do not have access")
        expect(page.locator("#results a")).to_have_text(remaining_ids)
        expect(page.locator("body")).not_to_contain_text(f"client:{label}")
        expect(page.locator("#document-content")).to_be_empty()
        page.click("#close-document")


@pytest.mark.parametrize("denied", ["client:lyra", "embargoed"])
def test_walled_label_removes_the_open_document(page, cluster, client, denied):
    name = f"deal{len(denied)}"
    client.apply_batch(Put(f"{part}-{name}", [name], "tender price") for part in ["offer", "rest"])
    run_command(cluster, "compact")
    api_key = run_command(cluster, "api-key", "create", name)
    # A wall that is set after the sign-in would reload the document at the next identity poll.
    client.access.put_wall(name, [denied], people=[name])
    page.click("#sign-out")
    expect(page.locator("#api-key")).to_be_visible()
    # The paused clock bounds the page's own delay, however slow the machine is.
    page.clock.pause_at(time.time() + 60)
    submit_api_key(page, api_key)
    submit_search(page, f"tender {name}")
    open_hit(page, f"offer-{name}")
    expect(page.locator("#document-content")).to_contain_text("tender")
    client.change_labels(f"offer-{name}", [denied])
    page.clock.run_for(7000)
    expect(page.locator("#document-error")).to_contain_text("do not have access")
    expect(page.locator("#document-content")).to_be_empty()
    expect(page.locator("#results a")).to_have_text([f"rest-{name}"])
    page.clock.resume()
    page.click("#close-document")
    expect(page.locator("#document")).to_be_hidden()
    page.fill("#query", "next query")
    client.change_labels(f"rest-{name}", [denied])
    expect(page.locator("#results a")).to_have_count(0)
    assert page.input_value("#query") == "next query"


def test_rights_digest_depends_only_on_the_callers_rules(cluster, client):
    keys = [run_command(cluster, "api-key", "create", name) for name in ["first", "second"]]

    def get_digest(api_key, gateway_index=0):
        with Client(cluster["gateways"][gateway_index]["url"], api_key) as caller:
            # A search waits until the gateway has the latest walls.
            caller.search_documents(query="litigation")
            return caller.access.get_identity()["rights_digest"]

    client.access.put_wall("both", ["deal:a", "deal:b"], people=["first", "second"])
    digests = [get_digest(key) for key in keys]
    assert digests[0] != digests[1]
    client.access.put_wall("only-second", ["deal:c"], people=["second"])
    assert get_digest(keys[0], 1) == digests[0]
    assert get_digest(keys[1], 1) != digests[1]


def test_history_has_no_query_after_a_sign_out(page, cluster):
    submit_search(page, "litigation year:2004")
    open_hit(page, "case-04")
    page.click("#close-document")
    expect(page.locator("#document")).to_be_hidden()
    sign_in_with_new_key(page, cluster, "successor")
    expect(page.locator("#identity")).to_contain_text("successor")
    for _ in range(2):
        key = page.evaluate("history.state")
        page.evaluate("history.back()")
        page.wait_for_function("(key) => history.state !== key", arg=key)
        expect(page.locator("#identity")).to_contain_text("successor")
        assert page.evaluate("location.href") == f"{cluster['url']}/"
        expect(page.locator("#query")).to_have_value("")
        expect(page.locator("body")).not_to_contain_text("case-04")


def test_view_outlasts_an_expiry_only_for_the_same_caller(page, cluster):
    person = ["--person", "returning@example.com"]
    sign_in_with_new_key(page, cluster, "expiring-1", *person)
    submit_search(page, "litigation")
    for index, arguments, expected_query in [(1, person, "litigation"), (2, [], "")]:
        expect(page.locator("#result-count")).to_have_text("30 documents")
        api_key = run_command(cluster, "api-key", "create", f"expiring-{index + 1}", *arguments)
        run_command(cluster, "api-key", "revoke", f"expiring-{index}")
        submit_api_key(page, api_key)
        expect(page.locator("#identity")).to_contain_text("read only")
        expect(page.locator("#query")).to_have_value(expected_query)


def test_links_open_a_search_and_a_document(page, cluster):
    submit_search(page, "litigation year:2004")
    links = [page.get_attribute(selector, "href") for selector in ["#results a", "#search-link"]]
    tab = page.context.browser.new_context().new_page()
    tab.goto(f"{cluster['url']}/{links[0]}")
    submit_api_key(tab, cluster["api_key"])
    expect(tab.locator("#document-id")).to_have_text("case-04")
    tab.evaluate("(link) => void (location.hash = link)", links[1])
    expect(tab.locator("#document")).to_be_hidden()
    expect(tab.locator("#results a")).to_have_text(["case-04"])
    assert tab.evaluate("location.hash") == ""
    tab.context.close()


def test_sign_out_clears_a_tab_whose_sign_in_has_expired(page, cluster):
    sign_in_with_new_key(page, cluster, "expired", "--scope", "write")
    page.click("#show-upload")
    upload_files(page, {"hostile offer.txt": b"offer"})
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
    run_command(cluster, "api-key", "revoke", "expired")
    expect(page.locator("#upload-error")).to_contain_text("expired")
    tab = page.context.new_page()
    tab.goto(f"{cluster['url']}/#key={cluster['api_key']}")
    tab.click("#sign-out")
    expect(page.locator("#sign-in")).to_be_visible()
    expect(page.locator("body")).not_to_contain_text("hostile offer")


@pytest.mark.parametrize(("tab_name", "reported_name"), [("same", "same/2.txt"), ("other", "more")])
def test_sign_out_reports_the_upload_that_it_stops(page, cluster, client, tab_name, reported_name):
    tab = page
    if tab_name == "other":
        tab = page.context.new_page()
        tab.goto(f"{cluster['url']}/#key={cluster['api_key']}")
        page.bring_to_front()
    # The gateway stores the second file, and the page gets no reply.
    page.evaluate(
        """() => {
            window.XMLHttpRequest = class extends XMLHttpRequest {
                send(form) {
                    if (form.get("file").name === "2.txt")
                        this.onloadend = () => (window.isStored = true);
                    super.send(form);
                }
            };
        }"""
    )
    page.click("#show-upload")
    page.fill("#upload-prefix", f"{tab_name}/")
    upload_files(page, {"1.txt": b"one", "2.txt": b"two", "3.txt": b"three"})
    page.wait_for_function("() => window.isStored")
    page.click("#close-upload")
    questions = []
    tab.on("dialog", lambda dialog: (questions.append(dialog.message), dialog.accept()))
    tab.bring_to_front()
    tab.click("#sign-out")
    expect(page.locator("#sign-in")).to_be_visible()
    expect(page.locator("#notices")).to_contain_text("Saved 1 of 3 files.")
    expect(page.locator("#notices")).to_contain_text(f"{reported_name} was being sent")
    assert len(questions) == 1
    assert "be saved" in questions[0]
    assert client.get_document(f"{tab_name}/3.txt") is None


def hold_deletes(page):
    """Delay each delete until `releaseDelete(status)`. A status but 0 replaces its reply."""
    page.evaluate(
        """() => {
            const send = window.fetch;
            window.fetch = async (url, options) => {
                const status = options.method === "DELETE" &&
                    await new Promise((resolve) => (window.releaseDelete = resolve));
                const error = { code: "on_hold", message: "held for Vega" };
                return status ? Response.json({ error }, { status }) : send(url, options);
            };
        }"""
    )


def test_outcome_of_a_delete_is_shown_after_its_dialog_is_closed(page, client):
    client.apply_batch(Put(name, [], "obsolete") for name in ["old-1", "old-2"])
    submit_search(page, "obsolete")
    hold_deletes(page)
    page.on("dialog", lambda dialog: dialog.accept())
    for status, outcome in [(409, "Delete of old-1: held for Vega"), (0, "Deleted old-1.")]:
        open_hit(page, "old-1")
        page.click("#delete")
        expect(page.locator("#delete")).to_have_text("Deleting…")
        page.click("#close-document")
        open_hit(page, "old-2")
        expect(page.locator("#delete")).to_have_text("Delete")
        page.evaluate("(status) => releaseDelete(status)", status)
        expect(page.locator("#notices")).to_contain_text(outcome)
        expect(page.locator("#document-error")).to_be_empty()
        page.click("#close-document")
    expect(page.locator("#results a")).to_have_text(["old-2"])


def test_page_range_is_true_after_earlier_hits_are_deleted(page, client):
    client.apply_batch(Put(f"ledger-{index}", ["type:ledger"]) for index in range(30))
    submit_search(page, "type:ledger")
    expect(page.locator("#page-range")).to_have_text("1\u201312 of 30")
    first_ids = page.locator("#results a").all_text_contents()
    page.click("#next-page")
    expect(page.locator("#page-range")).to_have_text("13\u201324 of 30")
    for document_id in first_ids[:2]:
        client.delete_document(document_id)
    page.reload()
    expect(page.locator("#page-range")).to_have_text("12 shown of 28")
    page.click("#next-page")
    expect(page.locator("#page-range")).to_have_text("23\u201328 of 28")


def test_match_that_folding_splits_is_marked(page, client):
    client.put_document("terms", [], "ผู้ซื้อต้องชำระเงิน")
    submit_search(page, "ชำระ")
    open_hit(page, "terms")
    expect(page.locator("#document-content mark")).to_have_text("ชำระ")
    expect(page.locator("#document-note")).to_be_empty()


def test_download_has_the_displayed_version(page, client, download_directory):
    client.put_document("contract", [], "revision one")
    submit_search(page, "revision")
    open_hit(page, "contract")
    expect(page.locator("#document-content")).to_have_text("revision one")
    client.put_document("contract", [], "revision two")
    page.click("#download")
    expect(page.locator("#document-error")).to_contain_text("nothing was downloaded")
    expect(page.locator("#document-content")).to_have_text("revision two")
    page.click("#download")
    wait_for_download(page, download_directory, b"revision two")
    expect(page.locator("#document-error")).to_be_empty()


def test_repeated_download_clears_the_error_of_an_interrupted_one(page):
    submit_search(page, "litigation year:2004")
    open_hit(page, "case-04")
    page.evaluate(
        """() => {
            const { blob } = Response.prototype;
            Response.prototype.blob = () => {
                Response.prototype.blob = blob;
                return Promise.reject(new TypeError("Failed to fetch"));
            };
        }"""
    )
    page.click("#download")
    expect(page.locator("#document-error")).to_contain_text("cannot be reached")
    page.click("#download")
    expect(page.locator("#document-error")).to_be_empty()


def test_upload_stores_the_typed_and_the_kept_labels(page, client):
    kept_label = "address:1 main st\nboston"
    client.put_document("kept.txt", [kept_label], "old")
    page.click("#show-upload")
    page.fill("#upload-keywords", "client:„Müller, Schmidt“、year:1924\uff0ctype:deed")
    upload_files(page, {"typed.txt": b"new"})
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
    expected_labels = {"client:müller, schmidt", "year:1924", "type:deed"}
    assert set(client.get_document("typed.txt").keywords) == expected_labels
    upload_files(page, {"kept.txt": b"new"})
    page.click("#replace-existing")
    expect(page.locator("#upload-report")).to_contain_text("kept.txt: saved")
    assert client.get_document("kept.txt").keywords == [kept_label]


def test_upload_refuses_an_ambiguous_label(page, client):
    page.click("#show-upload")
    for labels in ["client: omega", "client:omega year:2024", "client:omega; year:2024"]:
        page.fill("#upload-keywords", labels)
        upload_files(page, {"ambiguous.txt": b"retainer"})
        expect(page.locator("#upload-error")).to_contain_text(f"`{labels}` is ambiguous")
        expect(page.locator("#upload-error")).to_contain_text("write `client:omega`")
    assert client.get_document("ambiguous.txt") is None
    page.fill("#upload-keywords", '"client: omega", matter:"tax"')
    page.click("#start-upload")
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
    assert client.get_document("ambiguous.txt").keywords == ["client: omega", "matter:tax"]


def test_upload_dialog_drops_what_the_caller_may_no_longer_read(page, cluster, client):
    for name in ["closed", "open", "prompt"]:
        client.put_document(f"{name}.txt", [f"client:{name}"], "first")
    sign_in_with_new_key(page, cluster, "filer", "--scope", "write")
    dialog = page.locator("#upload")
    for name in ["closed", "open"]:
        page.click("#show-upload")
        expect(dialog).not_to_contain_text("closed")
        page.fill("#upload-keywords", "client:other")
        upload_files(page, {f"{name}.txt": b"second"})
        expect(dialog).to_contain_text(f"client:{name}")
        if name == "closed":
            page.click("#close-upload")
    client.access.put_wall("filer", ["client:open", "client:later"], people=["filer"])
    expect(dialog).not_to_contain_text("client:open")
    page.fill("#upload-keywords", "")
    upload_files(page, {"prompt.txt": b"second"})
    expect(page.locator("#conflict-list")).to_contain_text("client:prompt")
    client.change_labels("prompt.txt", ["client:later"])
    expect(page.locator("#replace-existing")).to_be_hidden()
    expect(dialog).not_to_contain_text("client:prompt")
    expect(page.locator("#upload-error")).to_contain_text("nothing was uploaded")


def test_count_drops_when_a_hit_of_another_page_is_hidden(page, cluster, client):
    ids = {f"counted-{index}" for index in range(20)}
    client.apply_batch(Put(document_id, ["set:counted"]) for document_id in ids)
    sign_in_with_new_key(page, cluster, "counter", "--deny", "client:hidden")
    submit_search(page, "set:counted")
    expect(page.locator("#result-count")).to_have_text("20 documents")
    other_id = min(ids - set(page.locator("#results a").all_text_contents()))
    client.change_labels(other_id, ["client:hidden"])
    expect(page.locator("#result-count")).to_have_text("19 documents")
    expect(page.locator("#page-range")).to_contain_text("12 of 19")


def test_trace_covers_the_count(page):
    page.evaluate(
        """() => {
            const send = window.fetch;
            window.traces = [];
            window.fetch = async (url, options) => {
                const response = await send(url, options);
                if (url === "v1/search") traces.push((await response.clone().json()).trace);
                return response;
            };
        }"""
    )
    submit_search(page, "year:2000..2020")
    expect(page.locator("#result-count")).to_have_text("21 documents")
    page_trace, count_trace = page.evaluate("traces")
    assert count_trace
    expect(page.locator("#trace li")).to_have_count(len(page_trace) + len(count_trace))


def test_suggested_spelling_is_a_link_to_its_search(page):
    submit_search(page, "litigaton")
    expect(page.locator("#result-hint")).to_contain_text("Did you mean litigation?")
    page.locator("#result-hint a").click()
    expect(page.locator("#query")).to_have_value("litigation")
    expect(page.locator("#results li").first).to_be_visible()
    expect(page.locator("#result-hint")).to_be_empty()


def test_explanation_is_traced(cluster, browser):
    def count_messages(explain):
        body = {"query": '"litigation notes" filler1', "trace": True, "explain": explain}
        headers = {
            "Authorization": f"Bearer {cluster['api_key']}",
            "Content-Type": "application/json",
        }
        request = Request(f"{cluster['url']}/v1/search", json.dumps(body).encode(), headers)
        with urlopen(request) as response:
            return len(json.load(response)["trace"])

    assert count_messages(True) > count_messages(False)


def shorten_timers(page):
    page.evaluate(
        """() => {
            const schedule = window.setTimeout;
            window.setTimeout = (callback, delay) => schedule(callback, delay / 20);
        }"""
    )


@pytest.mark.parametrize("status", [500, 503, 524])
def test_upload_that_a_proxy_fails_is_not_called_unsaved(page, client, status):
    page.click("#show-upload")
    page.evaluate(
        """(status) => {
            window.XMLHttpRequest = class extends XMLHttpRequest {
                static isFirst = true;
                #isReplaced = false;
                send(form) {
                    this.#isReplaced = XMLHttpRequest.isFirst;
                    XMLHttpRequest.isFirst = false;
                    super.send(form);
                }
                get status() { return this.#isReplaced ? status : 403; }
                get response() { return null; }
            };
        }""",
        status,
    )
    upload_files(page, {f"proxy-{status}.txt": b"stored"})
    expect(page.locator("#upload-report .warning")).to_contain_text("could not confirm")
    assert client.get_document(f"proxy-{status}.txt") is not None


def test_requests_to_a_paused_gateway_time_out(page, cluster, client):
    client.put_document("paused", [], "unanswered")
    submit_search(page, "unanswered")
    open_hit(page, "paused")
    expect(page.locator("#document-content")).to_have_text("unanswered")
    page.on("dialog", lambda dialog: dialog.accept())
    os.kill(cluster["gateways"][0]["pid"], signal.SIGSTOP)
    try:
        shorten_timers(page)
        page.click("#delete")
        expect(page.locator("#document-error")).to_contain_text("could not confirm")
        page.click("#close-document")
        expect(page.locator("#notices")).to_contain_text("Delete of paused")
        # The check for an existing document succeeds, so that the file is sent.
        page.evaluate(
            """() => {
                const send = window.fetch;
                const notFound = new Response(null, { status: 404 });
                window.fetch = async (url, options) =>
                    url.endsWith("paused.txt") ? notFound : send(url, options);
            }"""
        )
        page.click("#show-upload")
        upload_files(page, {"paused.txt": b"text"})
        expect(page.locator("#upload-report .warning")).to_contain_text("could not confirm")
    finally:
        os.kill(cluster["gateways"][0]["pid"], signal.SIGCONT)


def test_newest_first_shows_the_utc_day_where_it_differs(page, client, tmp_path):
    for name, date in [("west", "2 Aug 2002 23:00 -0800"), ("east", "3 Aug 2002 12:00 +0900")]:
        path = tmp_path / f"{name}.eml"
        path.write_text(f"From: ada@firm.example\nDate: {date}\n\nText")
        client.upload_file(name, path, ["matter:zones"])
    submit_search(page, "matter:zones")
    page.select_option("#sort", "date")
    expected_rows = ["west.emlAug 2, 2002(Aug 3, 2002 UTC)", "east.emlAug 3, 2002"]
    expect(page.locator("#results .row")).to_have_text(expected_rows)


def submit_login(page, login):
    page.click("#sign-on")
    page.fill("[name=login]", login)
    page.fill("[name=password]", "any")
    page.get_by_role("button", name="Sign-in").click()
    page.get_by_role("button", name="Continue").click()


def sign_in_at_provider(page, login):
    submit_login(page, login)
    expect(page.locator("#start-error")).to_contain_text("add you to a group")
    return page.evaluate("sessionStorage.getItem('sealdex-api-key')")


def test_sign_out_without_a_connection_warns_and_is_completed_later(browser, cluster, client):
    with enable_sign_on(client, cluster["url"]), browser.new_context() as context:
        page = context.new_page()
        page.goto(cluster["url"])
        token = sign_in_at_provider(page, "ann")
        page.evaluate("() => { window.fetch = () => Promise.reject(new TypeError()); }")
        page.click("#sign-out")
        expect(page.locator("body")).to_contain_text("could not confirm the sign-out")
        next_page = context.new_page()
        page.close()
        # This address starts a sign-in without loading the page.
        next_page.goto(f"{cluster['url']}/v1/sign-on/start")
        expect(next_page.locator("[name=login]")).to_be_visible()
        next_page.goto(cluster["url"])
        expect(next_page.locator("#sign-on")).to_be_visible()
        with Client(cluster["url"], token) as person, pytest.raises(SealdexError) as error:
            person.access.get_identity()
        assert error.value.status == 401


@pytest.fixture
def https_url(cluster, tmp_path):
    """Yield the URL of a TLS proxy with the certificate of a new deployment's gateway."""
    addresses = ["--servers=s1.example:7800", "--gateways=g1.example:7700"]
    run_command(cluster, "init", tmp_path / "firm", *addresses)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    bundle = tmp_path / "firm/gateway-1"
    tls_context.load_cert_chain(bundle / "https.crt", bundle / "https.key")
    with DownloadProxy(cluster["url"], tls_context) as proxy:
        yield proxy.url


def test_sign_in_and_sign_out_work_with_the_cookies_of_https(browser, cluster, client, https_url):
    with (
        enable_sign_on(client, https_url),
        browser.new_context(ignore_https_errors=True) as context,
    ):
        page = context.new_page()
        page.goto(https_url)
        token = sign_in_at_provider(page, "hanna")
        page.evaluate("() => { window.fetch = () => Promise.reject(new TypeError()); }")
        page.click("#sign-out")
        expect(page.locator("body")).to_contain_text("could not confirm the sign-out")
        cookies = [cookie for cookie in context.cookies() if "sealdex" in cookie["name"]]
        assert "__Host-sealdex-signed-out" in [cookie["name"] for cookie in cookies]
        assert all(cookie["name"].startswith("__Host-") and cookie["secure"] for cookie in cookies)
        next_page = context.new_page()
        page.close()
        # Only the cookie that the page has set asks the provider for a login.
        next_page.goto(f"{https_url}/v1/sign-on/start")
        expect(next_page.locator("[name=login]")).to_be_visible()
        # Only the gateway's cookie names the token to revoke.
        next_page.goto(https_url)
        expect(next_page.locator("#sign-on")).to_be_visible()
        with Client(cluster["url"], token) as person, pytest.raises(SealdexError) as error:
            person.access.get_identity()
        assert error.value.status == 401
        sign_in_at_provider(next_page, "ivan")
        assert "__Host-sealdex-signed-out" not in [cookie["name"] for cookie in context.cookies()]


def test_sign_out_revokes_the_token_of_a_person_without_a_group(browser, cluster, client):
    with enable_sign_on(client, cluster["url"]), browser.new_page() as page:
        page.goto(cluster["url"])
        token = sign_in_at_provider(page, "newcomer")
        page.click("#sign-out")
        page.wait_for_url("**/session/end?*id_token_hint=*")
        page.get_by_role("button", name="Yes, sign me out").click()
        page.wait_for_url("**/session/end/success*")
        # Without this cookie, only the end of the provider's session causes a login.
        page.context.clear_cookies(name="sealdex-signed-out")
        page.goto(cluster["url"])
        page.click("#sign-on")
        expect(page.locator("[name=login]")).to_be_visible()
        with Client(cluster["url"], token) as person, pytest.raises(SealdexError) as error:
            person.access.get_identity()
        assert error.value.status == 401
        page.get_by_role("link", name="Cancel").click()
        expect(page.get_by_role("link", name="Sign in again")).to_be_visible()


def test_only_permitted_actions_are_offered(browser, cluster, client):
    client.put_document("own.txt", ["matter:own"], "merger")
    client.put_document("foreign.txt", ["matter:foreign"], "merger")
    with enable_sign_on(client, cluster["url"]), browser.new_page() as page:
        run_command(cluster, "group", "set", "readers", "--all-documents")
        run_command(cluster, "group", "set", "team", "--scope=write", "--grant=matter:own")
        page.goto(f"{cluster['url']}/#q=merger")
        submit_login(page, "cat readers team")
        page.click("#show-upload")
        upload_files(page, {"foreign.txt": b"replacement"})
        expect(page.locator("#upload-report .error")).to_contain_text("you may not replace")
        page.click("#close-upload")
        open_hit(page, "foreign.txt")
        expect(page.locator("#download")).to_be_visible()
        expect(page.locator("#delete")).to_be_hidden()
        page.click("#close-document")
        open_hit(page, "own.txt")
        expect(page.locator("#delete")).to_be_visible()
        run_command(cluster, "group", "set", "team", "--scope=read", "--grant=matter:own")
        expect(page.locator("#show-upload")).to_be_hidden()
        expect(page.locator("#download")).to_be_visible()
        expect(page.locator("#delete")).to_be_hidden()
        page.click("#close-document")
        run_command(cluster, "group", "set", "team", "--scope=write", "--grant=matter:own")
        page.click("#show-upload")
        upload_files(page, {"own.txt": b"replacement"})
        expect(page.locator("#replace-existing")).to_be_visible()
        run_command(cluster, "group", "set", "team", "--scope=read", "--grant=matter:own")
        for selector in ["#replace-existing", "#start-upload"]:
            expect(page.locator(selector)).to_be_hidden()


def test_expired_sign_in_offers_a_sign_out(browser, cluster, client):
    with enable_sign_on(client, cluster["url"]), browser.new_page() as page:
        page.goto(cluster["url"])
        expect(page.locator("#sign-on")).to_be_visible()
        expect(page.locator("#sign-out")).to_be_hidden()
        sign_in_at_provider(page, "dora")
        page.evaluate("sessionStorage.setItem('sealdex-api-key', 'expired')")
        expect(page.locator("#sign-in-error")).to_contain_text("expired")
        page.click("#sign-out")
        page.wait_for_url("**/session/end?*id_token_hint=*")
        page.goto(cluster["url"])
        page.click("#sign-on")
        expect(page.locator("[name=login]")).to_be_visible()


@pytest.mark.parametrize("has_connection", [True, False])
def test_sign_out_opens_the_provider_if_another_tab_is_first(
    browser, cluster, client, has_connection
):
    with enable_sign_on(client, cluster["url"]), browser.new_context() as context:
        page, other_tab = context.new_page(), context.new_page()
        page.goto(cluster["url"])
        page.bring_to_front()
        token = sign_in_at_provider(page, "erin")
        other_tab.goto(f"{cluster['url']}/#token={token}")
        expect(other_tab.locator("#start-error")).to_contain_text("add you to a group")
        # The request of this tab is sent, or fails, after the other tab's has succeeded.
        page.evaluate(
            """(hasConnection) => {
                const send = window.fetch;
                const released = new Promise((resolve) => (window.releaseRequests = resolve));
                window.fetch = async (url, options) => {
                    await released;
                    return hasConnection ? send(url, options) : Promise.reject(new TypeError());
                };
            }""",
            has_connection,
        )
        page.bring_to_front()
        page.click("#sign-out")
        expect(other_tab.locator("#sign-on")).to_be_visible()
        page.evaluate("releaseRequests()")
        page.wait_for_url("**/session/end?*id_token_hint=*")


def test_tab_from_before_a_sign_out_keeps_the_next_session(browser, cluster, client):
    with enable_sign_on(client, cluster["url"]), browser.new_context() as context:
        page, restored_tab = context.new_page(), context.new_page()
        restored_tab.goto(f"{cluster['url']}/#key={cluster['api_key']}")
        expect(restored_tab.locator("#query")).to_be_visible()
        restored_tab.goto(f"{cluster['url']}/style.css")
        page.bring_to_front()
        page.goto(f"{cluster['url']}/#key={cluster['api_key']}")
        page.click("#sign-out")
        token = sign_in_at_provider(page, "bob")
        restored_tab.goto(cluster["url"])
        expect(restored_tab.locator("#sign-on")).to_be_visible()
        with Client(cluster["url"], token) as person, pytest.raises(SealdexError) as error:
            person.access.get_identity()
        # The token is valid, and its person has no group.
        assert error.value.status == 403


def test_link_opens_in_a_tab_from_before_a_sign_out(page, cluster):
    tab = page.context.new_page()
    tab.goto(cluster["url"])
    expect(tab.locator("#sign-in")).to_be_visible()
    tab.goto(f"{cluster['url']}/style.css")
    page.bring_to_front()
    page.click("#sign-out")
    expect(page.locator("#sign-in")).to_be_visible()
    tab.bring_to_front()
    tab.goto(f"{cluster['url']}/#q=litigation")
    submit_api_key(tab, cluster["api_key"])
    expect(tab.locator("#result-count")).to_have_text("30 documents")


def test_discarded_history_entries_do_not_evict_views(page):
    submit_search(page, "litigation")
    expect(page.locator("#results a")).to_have_count(12)
    # Browsers limit the rate of history changes, so most records are added directly.
    page.click("#results a >> nth=0")
    expect(page.locator("#document-content")).to_have_text("Litigation notes")
    page.evaluate(
        """() => {
            const records = JSON.parse(sessionStorage.getItem("sealdex-views"));
            const last = records.at(-1);
            while (records.length < 100) records.push({ ...last, key: String(records.length) });
            sessionStorage.setItem("sealdex-views", JSON.stringify(records));
        }"""
    )
    for index in range(1, 4):
        page.evaluate("history.back()")
        expect(page.locator("#document")).to_be_hidden()
        expect(page.locator("#query")).to_have_value("litigation")
        page.click(f"#results a >> nth={index}")
        expect(page.locator("#document-content")).to_have_text("Litigation notes")


@pytest.fixture
def proxy(cluster):
    with DownloadProxy(cluster["url"]) as proxy:
        yield proxy


def start_downloads(page, proxy, api_key, count):
    page.goto(f"{proxy.url}/#key={api_key}&q=litigation")
    for index in range(count):
        if index:
            page.click("#close-document")
        page.click(f"#results a >> nth={index}")
        expect(page.locator("#document-content")).to_have_text("Litigation notes")
        page.click("#download")
        deadline = time.monotonic() + 30
        while len(proxy.held_paths) <= index:
            assert time.monotonic() < deadline, "the download did not start"
            page.wait_for_timeout(50)


def test_download_outlasts_an_expiry(browser, cluster, proxy, download_directory):
    with browser.new_context() as context:
        page = context.new_page()
        start_downloads(page, proxy, run_command(cluster, "api-key", "create", "downloader"), 1)
        for path in list_finished_downloads(download_directory):
            path.unlink()
        run_command(cluster, "api-key", "revoke", "downloader")
        expect(page.locator("#notices")).to_contain_text("expired")
        expect(page.locator("#document")).to_be_hidden()
        expect(page.locator("#results")).to_be_hidden()
        proxy.resumed.set()
        wait_for_download(page, download_directory, b"Litigation notes")
        page.get_by_role("button", name="Dismiss").click()
        expect(page.locator("#sign-in-error")).to_contain_text("expired")


def test_download_outlasts_the_upload_report_of_an_expiry(
    browser, cluster, proxy, download_directory
):
    with browser.new_context() as context:
        page = context.new_page()
        api_key = run_command(cluster, "api-key", "create", "uploader", "--scope=write")
        start_downloads(page, proxy, api_key, 1)
        for path in list_finished_downloads(download_directory):
            path.unlink()
        page.click("#close-document")
        page.click("#show-upload")
        upload_files(page, {"report.txt": b"minutes"})
        expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
        run_command(cluster, "api-key", "revoke", "uploader")
        expect(page.locator("#upload-error")).to_contain_text("expired")
        page.click("#close-upload")
        expect(page.locator("#notices")).to_contain_text("When your downloads")
        proxy.resumed.set()
        wait_for_download(page, download_directory, b"Litigation notes")
        page.get_by_role("button", name="Dismiss").click()
        expect(page.locator("#sign-in-error")).to_contain_text("expired")


def test_search_waits_for_downloads_that_use_every_connection(browser, cluster, proxy):
    with browser.new_context() as context:
        page = context.new_page()
        start_downloads(page, proxy, cluster["api_key"], 6)
        page.click("#close-document")
        # Only the delay of a probe is shortened, so that a slow machine causes no timeout.
        page.evaluate(
            """() => {
                const [send, schedule] = [window.fetch, window.setTimeout];
                window.setTimeout = (callback, delay) =>
                    schedule(callback, delay === 5000 ? 100 : delay);
                window.fetch = async (url, options) => {
                    const response = await send(url, options);
                    window.hasProbeReply ||= url.endsWith("availability");
                    return response;
                };
            }"""
        )
        submit_search(page, "year:2004")
        page.wait_for_function("() => window.hasProbeReply")
        proxy.resumed.set()
        expect(page.locator("#results a")).to_have_text(["case-04"])


def test_download_times_out_after_its_headers(browser, cluster, proxy):
    with browser.new_context() as context:
        page = context.new_page()
        start_downloads(page, proxy, cluster["api_key"], 1)
        proxy.is_paused = True
        shorten_timers(page)
        expect(page.locator("#document-error")).to_contain_text("cannot be reached")


def test_second_delete_works_after_a_change_elsewhere(page, client):
    client.put_document("codicil", [], "A codicil")
    submit_search(page, "codicil")
    open_hit(page, "codicil")
    expect(page.locator("#document-content")).to_have_text("A codicil")
    client.change_labels("codicil", ["status:final"])
    page.on("dialog", lambda dialog: dialog.accept())
    page.click("#delete")
    expect(page.locator("#document-keywords")).to_have_text("status:final")
    expect(page.locator("#document-error")).to_contain_text("Someone else has just changed")
    page.click("#delete")
    expect(page.locator("#result-count")).to_have_text("0 documents")


def test_typed_query_stays_when_an_upload_ends(page):
    submit_search(page, "litigation")
    page.evaluate(
        """() => {
            window.XMLHttpRequest = class extends XMLHttpRequest {
                send(form) { window.resumeUpload = () => super.send(form); }
            };
        }"""
    )
    page.click("#show-upload")
    upload_files(page, {"slow.txt": b"slow"})
    page.wait_for_function("() => window.resumeUpload")
    page.click("#close-upload")
    page.fill("#query", "half a que")
    page.evaluate("resumeUpload()")
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
    expect(page.locator("#query")).to_have_value("half a que")


def test_new_wall_keeps_the_typed_query_and_the_current_match(page, cluster, client):
    client.put_document("charter", [], ("A demurrage clause.\n" + "Filler\n" * 100) * 3)
    sign_in_with_new_key(page, cluster, "broker")
    submit_search(page, "demurrage")
    page.fill("#query", "half a que")
    open_hit(page, "charter")
    page.click("#next-match")
    content = page.locator("#document-content")
    scroll_offset = content.evaluate("(element) => (element.scrollTop += 50, element.scrollTop)")
    with page.expect_response(lambda response: response.url.endswith("/text")):
        client.access.put_wall("unrelated", ["client:unrelated"], people=["broker"])
    expect(page.locator("#match-position")).to_be_visible()
    expect(page.locator("#match-position")).to_have_text("Match 2 of 3")
    assert content.evaluate("(element) => element.scrollTop") == scroll_offset
    expect(page.locator("#query")).to_have_value("half a que")


def start_interrupted_upload(page, prefix):
    """Upload three files, of which the second is never sent."""
    page.evaluate(
        """() => {
            window.XMLHttpRequest = class extends XMLHttpRequest {
                send(form) { if (form.get("file").name === "1.txt") super.send(form); }
            };
            addEventListener("beforeunload", (event) => event.stopImmediatePropagation(), true);
        }"""
    )
    page.on("dialog", lambda dialog: dialog.accept())
    page.click("#show-upload")
    page.fill("#upload-prefix", prefix)
    upload_files(page, {"1.txt": b"one", "2.txt": b"two", "3.txt": b"three"})
    expect(page.locator("#upload-report")).to_contain_text("2.txt: sending")


def test_reload_reports_the_upload_that_it_stops(page):
    start_interrupted_upload(page, "reloaded/")
    page.reload()
    notices = page.locator("#notices")
    expect(notices).to_contain_text("Saved 1 of 3 files. reloaded/2.txt was being sent")
    expect(notices).to_contain_text("Saved: reloaded/1.txt.")
    page.reload()
    expect(page.locator("#query")).to_be_visible()
    expect(notices).to_be_empty()


def test_next_caller_does_not_get_the_report_of_a_stopped_upload(page, cluster):
    api_key = run_command(cluster, "api-key", "create", "follower")
    start_interrupted_upload(page, "left/")
    page.goto(f"{cluster['url']}/style.css")
    page.goto(f"{cluster['url']}/#key={api_key}")
    expect(page.locator("#identity")).to_contain_text("follower")
    expect(page.locator("#notices")).to_be_empty()
    assert "left/" not in page.evaluate("JSON.stringify(sessionStorage)")


@pytest.mark.parametrize("chosen_text", ["short", "a text that is longer than the next"])
def test_file_that_is_edited_after_its_selection_is_not_sent(page, client, tmp_path, chosen_text):
    path = tmp_path / f"edited-{chosen_text}.txt"
    path.write_text(chosen_text)
    os.utime(path, (1e9, 1e9))
    page.click("#show-upload")
    page.set_input_files("#upload-files", path)
    page.evaluate("document.querySelector('#upload-files').files[0].size")
    path.write_text("the second version")
    page.click("#start-upload")
    expect(page.locator("#upload-report .error")).to_contain_text("Choose the file again")
    assert client.get_document(path.name) is None
    page.set_input_files("#upload-files", path)
    page.click("#start-upload")
    expect(page.locator("#upload-progress")).to_have_text("Saved 1 of 1 file.")
    assert client.get_content(path.name) == b"the second version"


def test_summary_counts_the_uploads_with_an_unknown_outcome(page):
    page.click("#show-upload")
    drop_update_replies(page, 100)
    upload_files(page, {"uncounted.txt": b"uncounted"})
    expect(page.locator("#upload-progress")).to_have_text(
        "Of 1 file, 0 saved for certain, and 1 that Sealdex could not confirm."
    )


def test_refused_upload_names_the_missing_label(page, cluster):
    required = ["--require", "matter:71", "--require", "office:rome"]
    sign_in_with_new_key(page, cluster, "paralegal", "--scope", "write", *required)
    page.click("#show-upload")
    page.fill("#upload-keywords", "Office:Rome")
    upload_files(page, {"unlabeled.txt": b"unlabeled"})
    expect(page.locator("#upload-report .error")).to_contain_text('needs the label "matter:71".')


def test_held_document_shows_its_hold_and_cannot_be_deleted_or_replaced(page, cluster, client):
    client.put_document("ledger.txt", ["matter:88"], "A preserved ledger")
    client.create_hold("Zoë v. Harbor", "matter:88")
    hold = page.locator("#document-hold")
    submit_search(page, "matter:88")
    open_hit(page, "ledger.txt")
    expect(hold).to_contain_text("Zoë v. Harbor")
    expect(page.locator("#download")).to_be_visible()
    expect(page.locator("#delete")).to_be_hidden()
    page.click("#close-document")
    page.click("#show-upload")
    upload_files(page, {"ledger.txt": b"another ledger"})
    expect(page.locator("#upload-report .error")).to_contain_text("on legal hold has this ID")
    page.click("#close-upload")

    sign_in_with_new_key(page, cluster, "custodian")
    submit_search(page, "matter:88")
    open_hit(page, "ledger.txt")
    expect(page.locator("#download")).to_be_visible()
    expect(hold).to_be_hidden()
    page.click("#close-document")

    sign_in_with_new_key(page, cluster, "junior", "--scope", "write", "--deny", "client:zoe")
    submit_search(page, "matter:88")
    open_hit(page, "ledger.txt")
    expect(hold).to_have_text("On legal hold: it cannot be deleted or replaced.")
    client.release_hold("Zoë v. Harbor")
    page.reload()
    expect(page.locator("#delete")).to_be_visible()
    expect(hold).to_be_hidden()


def test_link_is_copied(page, cluster):
    page.evaluate("void (navigator.clipboard.writeText = async (text) => (window.copied = text))")
    submit_search(page, "litigation")
    page.click("#search-link")
    expect(page.locator("#notices")).to_contain_text("Copied the link")
    assert page.evaluate("copied") == f"{cluster['url']}/#q=litigation"
    page.evaluate("void (navigator.clipboard.writeText = () => Promise.reject(new Error()))")
    page.click("#search-link")
    expect(page.locator("#notices")).to_contain_text(f"{cluster['url']}/#q=litigation")


def test_hit_opens_in_a_new_tab_only_beside_its_signed_in_tab(page, cluster):
    sign_in_with_new_key(page, cluster, "tabs")
    other_tab = page.context.new_page()
    other_tab.goto(f"{cluster['url']}/#key={cluster['api_key']}")
    expect(other_tab.locator("#identity")).to_have_text("admin")
    page.bring_to_front()
    submit_search(page, "year:2007 litigation")
    address = page.locator("#results a").evaluate("(link) => link.href")
    tab = page.context.new_page()
    tab.goto(address)
    expect(tab.locator("#document-content")).to_have_text("Litigation notes")
    expect(tab.locator("#identity")).to_contain_text("tabs")
    page.bring_to_front()
    page.click("#sign-out")
    expect(tab.locator("#sign-in")).to_be_visible()
    later_tab = page.context.new_page()
    later_tab.goto(address)
    expect(later_tab.locator("#sign-in")).to_be_visible()


def test_delete_is_confirmed_and_leaves_the_history(page, client):
    client.apply_batch(Put(name, [], "A waiver") for name in ["waiver-1", "waiver-2"])
    submit_search(page, "litigation")
    submit_search(page, "waiver")
    open_hit(page, "waiver-1")
    page.once("dialog", lambda dialog: dialog.accept())
    page.click("#delete")
    expect(page.locator("#notices")).to_contain_text("Deleted waiver-1.")
    for _ in range(2):
        key = page.evaluate("history.state")
        page.evaluate("history.back()")
        page.wait_for_function("(key) => history.state !== key", arg=key)
        expect(page.locator("#document")).to_be_hidden()
    expect(page.locator("#result-count")).to_have_text("30 documents")


def test_undated_hits_are_explained_and_sorted_by_a_label(page):
    submit_search(page, "litigation")
    page.select_option("#sort", "date")
    expect(page.locator("#result-hint")).to_contain_text("without a date come last")
    page.select_option("#sort", label="Highest year first")
    expect(page.locator("#results a")).to_have_text(CASE_IDS[:-13:-1])
    page.reload()
    expect(page.locator("#sort")).to_have_value("year:desc")
    page.click("#next-page")
    expect(page.locator("#results a").first).to_have_text("case-17")


def test_range_with_a_hyphen_is_explained(page):
    submit_search(page, "year:2005-2010")
    expect(page.locator("#result-hint")).to_contain_text("a range has two dots")


def test_lone_exclusion_is_explained_without_the_fields_of_the_api(page):
    submit_search(page, "NOT escrow")
    expect(page.locator("#search-error")).to_contain_text("* -draft")
    expect(page.locator("#search-error")).not_to_contain_text("any_of")


@pytest.mark.parametrize(("width", "height"), [(740, 320), (260, 480)])
def test_document_is_readable_on_a_small_screen(page, client, width, height):
    """The second size is that of a phone whose text is enlarged by half."""
    document_id = "matters/pinecrest-holdings/2024/" + "amended and restated " * 4 + "bylaws"
    labels = [f"custodian:person-{index}" for index in range(20)]
    client.put_document(document_id, labels, "Filler\n" * 100 + "A quorum\n" + "Filler\n" * 100)
    page.set_viewport_size({"width": width, "height": height})
    submit_search(page, "quorum")
    open_hit(page, document_id)
    expect(page.locator("mark.current")).to_be_in_viewport()
    assert page.locator("#document-content").bounding_box()["height"] >= height / 2
    for name in ["close-document", "download", "next-match"]:
        expect(page.locator(f"#{name}")).to_be_in_viewport(ratio=1)
    page.click("#close-document")
    assert page.locator("h1").bounding_box()["height"] < 40
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_families_are_included_in_the_results_and_the_export(page, client, tmp_path):
    (tmp_path / "offer.eml").write_text(
        "From: a@a.example\nContent-Type: multipart/mixed; boundary=b\n\n--b\n\nA cover\n"
        "--b\nContent-Disposition: attachment; filename=terms.txt\n\nAn earnout\n--b--\n"
    )
    client.upload_file("offer.eml", tmp_path / "offer.eml", expand_attachments=True)
    submit_search(page, "earnout")
    expect(page.locator("#result-count")).to_have_text("1 document")
    page.check("#include-family")
    expect(page.locator("#result-count")).to_have_text("2 documents")
    page.reload()
    expect(page.locator("#include-family")).to_be_checked()
    page.check("#select-page")
    expect(page.locator("#selection-count")).to_have_text("2 selected")
    with page.expect_response(lambda response: "export-by-query" in response.url) as reply:
        page.click("#export-selection")
    assert reply.value.status == 200
    client.delete_document("offer.eml")


def test_copies_are_listed_once_and_selected_together(page, cluster, client):
    for name in ["ann", "bob", "cy"]:
        client.upload_bytes(
            f"{name}/novation.txt", b"A novation", [f"custodian:{name}"], file_name="n.txt"
        )
    sign_in_with_new_key(page, cluster, "culler", "--scope", "write", "--deny", "tag:screened")
    submit_search(page, "novation")
    expect(page.locator("#result-count")).to_have_text("3 documents")
    page.check("#deduplicate")
    expect(page.locator("#result-count")).to_have_text("1 document")
    expect(page.locator("#results")).to_contain_text("3 copies · Custodians: ann, bob, cy")
    client.change_labels("cy/novation.txt", ["tag:screened"])
    expect(page.locator("#results")).to_contain_text("2 copies · Custodians: ann, bob")
    page.check("#results input")
    expect(page.locator("#selection-count")).to_have_text("2 selected, with copies")
    with page.expect_response(lambda response: "export-by-query" in response.url) as reply:
        page.click("#export-selection")
    assert reply.value.status == 200
    page.fill("#selection-labels", "tag:novation")
    page.click("#label-selection")
    expect(page.locator("#notices")).to_contain_text("to 2 of 2 documents")


def test_saved_search_lists_new_matches_until_they_are_seen(page, cluster, client):
    label, name = "client:Acme, Inc.", "../<b>Pledges</b> 100%"
    client.put_document("pledge-old", [label], "A pledge")
    sign_in_with_new_key(page, cluster, "watcher", "--deny", "tag:sealed")
    submit_search(page, "pledge OR absent")
    page.click("#results .chips button")
    expect(page.locator("#filters li")).to_have_count(1)
    page.click("#show-saved")
    page.fill("#saved-name", name)
    page.click("#save-search")
    expect(page.locator("#saved-list a")).to_have_text([name])
    ids = [f"pledge-{index:02}" for index in range(22)]
    client.apply_batch(Put(document_id, [label], "A pledge") for document_id in ids)
    client.put_document("pledge-other", ["client:other"], "A pledge of client Acme, Inc.")
    matches = page.locator(".new-matches")
    page.get_by_role("button", name="New matches").click()
    expect(matches).to_contain_text("22 new of 23 documents.")
    listed_ids = matches.locator("a").all_text_contents()
    matches.locator("a").first.click()
    expect(page.locator("#document-content mark")).to_have_text("pledge")
    page.click("#close-document")
    page.get_by_role("button", name="Mark these 20 as seen").click()
    remaining_ids = sorted(set(ids) - set(listed_ids))
    expect(matches.locator("a")).to_have_text(remaining_ids)
    client.change_labels(remaining_ids[0], ["tag:sealed"])
    expect(page.locator("#saved")).not_to_contain_text(remaining_ids[0])

    page.reload()
    submit_search(page, "litigation")
    page.click("#show-saved")
    page.get_by_role("link", name=name).click()
    expect(page.locator("#result-count")).to_have_text("22 documents")
    page.click("#show-saved")
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Remove", exact=True).click()
    expect(page.locator("#saved-note")).to_contain_text("no saved search")


def test_killed_server_is_shown(page, cluster):
    expect(page.locator("#health")).to_have_text("Healthy")
    os.kill(cluster["servers"][0]["pid"], signal.SIGKILL)
    expect(page.locator("#health")).to_have_text("Degraded")
    expect(page.locator("#servers .error")).to_have_count(1)
    submit_search(page, "litigation")
    expect(page.locator("#result-count")).to_have_text("30 documents")
