"""The page acts on what the reviewer saw, while `client`, a second user, changes the documents."""

import csv
import io
import os
import re
import signal
import time
import zipfile

import pytest
from browser_fixtures import (
    list_finished_downloads,
    sign_in_with_new_key,
    submit_search,
    upload_files,
)
from playwright.sync_api import expect

from sealdex import Put

ACTIONS = ["export", "label"]


def build_message(word, attachment_word=None):
    head = f"From: a@a.example\nMessage-ID: <{word}@a.example>\nDate: 4 Mar 2031 10:00:00 +0000\n"
    if not attachment_word:
        return f"{head}Subject: Note\n\n{word}\n".encode()
    return (
        f"{head}Content-Type: multipart/mixed; boundary=b\n\n--b\n\n{word}\n--b\n"
        "Content-Disposition: attachment; filename=enclosure.txt\n\n"
        f"{attachment_word}\n--b--\n"
    ).encode()


def upload_family(client, document_id, word, attachment_word, labels=()):
    """Return the IDs of the message and of its attachment."""
    content = build_message(word, attachment_word)
    client.upload_bytes(document_id, content, labels, file_name="a.eml", expand_attachments=True)
    return sorted(client.search_documents(container_id=document_id).ids)


def upload_copies(client, word):
    ids = [f"{name}/{word}.txt" for name in ["ann", "bob"]]
    for document_id in ids:
        client.upload_bytes(document_id, word.encode(), file_name="a.txt")
    return ids


def search_distinct(page, query, hit_count):
    submit_search(page, query)
    page.check("#deduplicate")
    expect(page.locator("#results > li")).to_have_count(hit_count)
    expect(page.locator("#results")).to_contain_text("2 copies")


def get_checkbox(page, document_id):
    return page.locator(f'#results input[value="{document_id}"]')


def select_page(page, hit_count):
    expect(page.locator("#results > li")).to_have_count(hit_count)
    page.check("#select-page")


def start_action(page, action):
    page.fill("#selection-labels", "tag:reviewed")
    page.click(f"#{action}-selection")


def list_labeled_ids(client, ids):
    documents = filter(None, map(client.get_document, ids))
    return [document.id for document in documents if "tag:reviewed" in document.keywords]


def export_selection(page, directory):
    """Return the rows of the downloaded manifest by ID."""
    earlier_paths = set(directory.iterdir())
    page.click("#export-selection")
    deadline = time.monotonic() + 30
    while True:
        for path in filter(
            zipfile.is_zipfile, {*list_finished_downloads(directory)} - earlier_paths
        ):
            with zipfile.ZipFile(path) as archive:
                rows = csv.DictReader(archive.read("manifest.csv").decode("utf-8-sig").splitlines())
            return {row["id"]: row for row in rows}
        assert time.monotonic() < deadline, "the archive was not downloaded"
        page.wait_for_timeout(50)


def expect_refusal(page, name):
    refusal = page.locator("#notices .error")
    expect(refusal).to_contain_text(f"has changed or no longer matches: {name}. Check it")


def hold_label_changes(page):
    """Delay each PATCH until the test evaluates `gate.resolve()`."""
    page.evaluate("""() => {
        const send = window.fetch;
        window.gate = Promise.withResolvers();
        window.fetch = async (url, options) => {
            if (options.method === "PATCH") {
                window.isRequestHeld = true;
                await gate.promise;
            }
            return send(url, options);
        };
    }""")


def wait_for_held_request(page):
    deadline = time.monotonic() + 30
    while not page.evaluate("window.isRequestHeld"):
        assert time.monotonic() < deadline, "the request was not sent"
        page.wait_for_timeout(20)


def click_facet(page, field, text):
    page.locator(f"#facets [aria-label={field}] button", has_text=text).click()


def open_document(page, document_id):
    page.evaluate("(id) => void (location.hash = new URLSearchParams({document: id}))", document_id)
    expect(page.locator("#document-id")).to_have_text(document_id)


def test_export_refuses_a_hit_that_left_a_filter(page, client, download_directory):
    ids = [f"tort-{index}" for index in range(3)]
    client.apply_batch(Put(document_id, ["tag:responsive"], "A tort") for document_id in ids)
    client.put_document("tort-other", [], "A tort")
    submit_search(page, "tort")
    click_facet(page, "tag", "responsive")
    select_page(page, 3)
    client.change_labels(ids[0], ["tag:privileged"], ["tag:responsive"])
    client.delete_document(ids[1])
    page.click("#export-selection")
    for document_id in ids[:2]:
        expect(page.locator("#notices .error")).to_contain_text(document_id)
    assert list(download_directory.iterdir()) == []
    page.get_by_role("button", name="Deselect").click()
    assert list(export_selection(page, download_directory)) == ids[2:]


@pytest.mark.parametrize("action", ACTIONS)
def test_relative_is_refused_once_its_match_leaves_a_filter(page, client, action):
    word = f"kin{action}"
    message_id, attachment_id = upload_family(client, f"{word}.eml", "cover", word)
    client.change_labels(attachment_id, ["tag:responsive"])
    submit_search(page, word)
    click_facet(page, "tag", "responsive")
    page.check("#include-family")
    get_checkbox(page, message_id).check()
    client.change_labels(attachment_id, ["tag:privileged"], ["tag:responsive"])
    start_action(page, action)
    expect_refusal(page, message_id)
    assert list_labeled_ids(client, [message_id]) == []


def test_export_has_the_ticked_copy(page, client, download_directory):
    # Only Bob's attachment matches, so his message stands for both in the list.
    ann_ids = upload_family(client, "ann.eml", "waiver", "annex", ["tag:privileged"])
    bob_ids = upload_family(client, "bob.eml", "waiver", "annex")
    client.change_labels(bob_ids[1], ["issue:7"])
    search_distinct(page, "waiver OR issue:7", 2)
    get_checkbox(page, bob_ids[0]).check()
    rows = export_selection(page, download_directory)
    assert list(rows) == [bob_ids[0]]
    assert rows[bob_ids[0]]["duplicate_ids"] == ann_ids[0]


@pytest.mark.parametrize("action", ACTIONS)
def test_replaced_hit_is_refused_until_it_is_selected_again(page, client, action):
    word = f"draft{action}"
    client.put_document(word, [], f"{word} first")
    submit_search(page, word)
    select_page(page, 1)
    client.put_document(word, [], f"{word} second")
    for _ in range(2):
        start_action(page, action)
        expect_refusal(page, word)
        expect(page.locator("#results")).to_contain_text("secondChanged since you selected it")
    assert list_labeled_ids(client, [word]) == []
    get_checkbox(page, word).check()
    expect(page.locator("#notices .error, #results .changed")).to_have_count(0)
    start_action(page, "label")
    expect(page.locator("#notices")).to_contain_text("to 1 of 1 document.")


@pytest.mark.parametrize("action", ACTIONS)
def test_replaced_hidden_copy_is_refused(page, client, action):
    word = f"copy{action}"
    ids = upload_copies(client, word)
    search_distinct(page, word, 1)
    select_page(page, 1)
    client.upload_bytes(ids[1], f"{word} unseen".encode(), file_name="a.txt")
    start_action(page, action)
    expect_refusal(page, f"{ids[1]} (a copy of {ids[0]})")
    assert list_labeled_ids(client, ids) == []


@pytest.mark.parametrize("changed_index", [0, 1])
def test_version_that_arrives_during_the_labeling_is_refused(page, client, changed_index):
    word = f"race{changed_index}"
    ids = upload_copies(client, word)
    search_distinct(page, word, 1)
    select_page(page, 1)
    hold_label_changes(page)
    start_action(page, "label")
    wait_for_held_request(page)
    client.upload_bytes(ids[changed_index], f"{word} unseen".encode(), file_name="a.txt")
    page.evaluate("gate.resolve()")
    expect_refusal(page, [ids[0], f"{ids[1]} (a copy of {ids[0]})"][changed_index])
    assert list_labeled_ids(client, [ids[0], ids[changed_index]]) == []


def test_double_click_marks_only_the_listed_matches_as_seen(page, client):
    client.save_search("Easements", "easement")
    client.apply_batch(Put(f"easement-{index}", [], "An easement") for index in range(45))
    page.click("#show-saved")
    page.get_by_role("button", name="New matches").click()
    button = page.get_by_role("button", name="Mark these 20 as seen")
    button.click()
    expect(page.locator(".new-matches")).to_contain_text("25 new")
    # Playwright's own double click would not wait for the button to be replaced.
    page.evaluate("""() => document.querySelector(".new-matches button").dispatchEvent(
        new MouseEvent("click", { detail: 2, bubbles: true, cancelable: true }))""")
    with page.expect_response(re.compile("new-matches")):
        page.get_by_role("button", name="New matches").click()
    assert client.list_new_matches("Easements").new_count == 25
    client.remove_saved_search("Easements")


def test_facets_count_the_matches_that_they_lead_to(page, client):
    for name in ["cy", "di"]:
        ids = upload_family(client, f"{name}.eml", "cover", "royalty", [f"custodian:{name}"])
        client.change_labels(ids[0], ["custodian:relative"])
    submit_search(page, "royalty")
    values = page.locator("#facets [aria-label=custodian] li")
    page.check("#deduplicate")
    expect(page.locator("#result-count")).to_have_text("1 document")
    expect(values).to_have_text(["cy1", "di1"])
    page.uncheck("#deduplicate")
    page.check("#include-family")
    expect(page.locator("#result-count")).to_have_text("4 documents")
    expect(values).to_have_text(["cy1", "di1"])
    click_facet(page, "custodian", "di")
    expect(page.locator("#match-count, #result-count")).to_have_text(["1 match,", "2 documents"])


def test_bar_selects_no_label_that_is_not_a_date(page, client):
    dates = ["2004-01-01", "2004-02-29", "2004-12-31", "2004", "2004-02", "2005-01-01"]
    client.apply_batch(Put(f"bond-{date}", [f"date:{date}"], "A bond") for date in dates)
    submit_search(page, "bond")
    page.get_by_label("2004: 3 documents").click()
    expect(page.locator("#result-count")).to_have_text("3 documents")
    page.get_by_label("Feb 2004: 1 document").click()
    expect(page.locator("#results a")).to_have_text(["bond-2004-02-29"])


@pytest.mark.parametrize("label", ["hot", "key exhibit"])
def test_chip_selects_only_its_label(page, client, download_directory, label):
    client.put_document("escrow-labeled", [label], "An escrow")
    client.put_document("escrow-text", [], f"An escrow, {label}")
    submit_search(page, "escrow")
    page.click("#results .chips button")
    expect(page.locator("#filters li")).to_have_text([label])
    expect(page.locator("#results a")).to_have_text(["escrow-labeled"])
    select_page(page, 1)
    assert list(export_selection(page, download_directory)) == ["escrow-labeled"]
    page.click("#show-saved")
    expect(page.locator("#saved-error")).to_contain_text(f"cannot select exactly: {label}.")
    expect(page.locator("#save-search")).to_be_hidden()


def test_saved_search_keeps_its_families(page, client):
    upload_family(client, "old.eml", "cover", "clawback")
    submit_search(page, "clawback")
    page.check("#include-family")
    page.click("#show-saved")
    page.fill("#saved-name", "Clawbacks")
    page.click("#save-search")
    expect(page.locator("#saved-list")).to_contain_text("clawback with families")
    ids = upload_family(client, "new.eml", "reply", "clawback")
    page.get_by_role("button", name="New matches").click()
    expect(page.locator(".new-matches a")).to_have_text(ids)
    page.click("#close-saved")
    page.uncheck("#include-family")
    expect(page.locator("#result-count")).to_have_text("2 documents")
    page.click("#show-saved")
    page.get_by_role("link", name="Clawbacks").click()
    expect(page.locator("#result-count")).to_have_text("4 documents")
    client.remove_saved_search("Clawbacks")


def test_walled_attachment_leaves_the_reader_with_the_actions_that_it_forbids(
    page, cluster, client
):
    message_id, attachment_id = upload_family(client, "deal.eml", "cover", "falcon")
    sign_in_with_new_key(page, cluster, "associate", "--scope", "write", "--deny", "tag:walled")
    open_document(page, message_id)
    expect(page.locator("#document-family")).to_contain_text("enclosure.txt")
    questions = []
    page.once("dialog", lambda dialog: questions.append(dialog.message) or dialog.dismiss())
    page.click("#delete")
    assert "does not delete its 1 attachment." in questions[0]
    with page.expect_response(re.compile("/actions")):
        client.change_labels(attachment_id, ["tag:walled"])
        expect(page.locator("#document-family")).to_be_empty()
    expect(page.locator("#document-content")).to_contain_text("cover")
    expect(page.locator("#download")).to_be_visible()
    expect(page.locator("#delete")).to_be_hidden()

    client.change_labels(attachment_id, [], ["tag:walled"])
    page.click("#document-container a")
    expect(page.locator("#document-content a")).to_have_count(2)
    expect(page.locator("#download:visible, #delete:visible")).to_have_count(2)
    with page.expect_response(re.compile("/actions")):
        client.change_labels(attachment_id, ["tag:walled"])
    expect(page.locator("#document-content a")).to_have_count(1)
    expect(page.locator("#download:visible, #delete:visible")).to_have_count(0)


def test_archive_with_a_held_member_offers_no_delete(page, client):
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        archive.writestr("held.txt", "A subpoena")
        archive.writestr("other.txt", "A menu")
    client.upload_bytes("box.zip", content.getvalue(), file_name="box.zip")
    client.create_hold("Subpoenas", "subpoena")
    for document_id in ["box.zip", "box.zip!/other.txt"]:
        open_document(page, document_id)
        expect(page.locator("#document-hold")).to_contain_text("archive is on legal hold")
        expect(page.locator("#download")).to_be_visible()
        expect(page.locator("#delete")).to_be_hidden()
    client.release_hold("Subpoenas")
    page.reload()
    expect(page.locator("#delete")).to_be_visible()
    assert client.get_content("box.zip") == content.getvalue()


def test_walled_word_leaves_the_suggestion(page, cluster, client):
    client.apply_batch(Put(f"osprey-{index}", ["deal:o"], "Project osprey") for index in range(30))
    sign_in_with_new_key(page, cluster, "trainee", "--deny", "tag:walled")
    submit_search(page, "ospray")
    expect(page.locator("#result-hint a")).to_have_text("osprey")
    client.update_by_query("deal:o", ["tag:walled"])
    expect(page.locator("#result-hint")).to_have_text("Nothing that you can read matches ospray.")


def test_upload_reports_the_members_that_stay_deleted(page, client):
    separator = b"From a Tue Mar  4 10:00:00 2031\n"
    mailbox = b"\n".join(separator + build_message(word) for word in ["retained", "purged"])
    client.upload_bytes("eve.mbox", mailbox, file_name="eve.mbox")
    client.delete_document(client.search_documents(query="purged").ids[0])
    page.click("#show-upload")
    upload_files(page, {"eve.mbox": mailbox})
    page.click("#replace-existing")
    expect(page.locator("#upload-report .warning")).to_contain_text(
        "eve.mbox: saved as 1 document. Members"
    )


def test_labeling_stops_and_reports_once_the_servers_are_down(page, cluster, client):
    client.apply_batch(Put(f"writ-{index}", [], "A writ") for index in range(12))
    submit_search(page, "writ")
    select_page(page, 12)
    patched_urls = set()
    page.on("request", lambda request: request.method == "PATCH" and patched_urls.add(request.url))
    hold_label_changes(page)
    start_action(page, "label")
    wait_for_held_request(page)
    for server in cluster["servers"][:2]:
        os.kill(server["pid"], signal.SIGKILL)
    page.evaluate("gate.resolve()")
    expect(page.locator("#notices .warning")).to_contain_text("0 of 12 documents so far")
    expect(page.locator("#notices .error")).to_contain_text("The others stay selected. writ-")
    assert len(patched_urls) == 1
