//! The wall and the deletion of a message follow it from each form that it is stored in to each other.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::deletions::build_zip;
use crate::drives::run_commands;
use crate::harness::Cluster;

pub fn build_part(media_type: &str, name: &str, content: impl AsRef<[u8]>) -> String {
    format!(
        "Content-Type: {media_type}; name=\"{name}\"\nContent-Transfer-Encoding: base64\n\n{}\n",
        BASE64_STANDARD.encode(content)
    )
}

/// Returns the message `id` with the text `body`, and the further MIME entity `part`.
pub fn build_message(id: &str, body: &str, part: &str) -> String {
    format!(
        "Message-ID: <{id}@a.example>\nDate: 4 Mar 2031 10:00:00 +0000\nFrom: {id}@a.example\n\
         Subject: Note\nContent-Type: multipart/mixed; boundary={id}\n\n\
         --{id}\nContent-Type: text/plain\n\n{body}\n--{id}\n{part}\n--{id}--\n"
    )
}

pub fn build_mailbox(messages: &[&str]) -> String {
    messages.iter().map(|message| format!("From a Tue Mar  4 10:00:00 2031\n{message}\n")).collect()
}

/// Returns the matches of `query` that have neither `team:hr` nor `unverified team:hr`.
pub fn search_unwalled_ids(cluster: &Cluster, query: &str) -> Vec<String> {
    let mut ids = cluster.search_ids(query);
    ids.retain(|id| {
        let output = cluster.build_command("get --json").arg(id).output().unwrap();
        assert!(output.status.success());
        !String::from_utf8_lossy(&output.stdout).contains("team:hr\"")
    });
    ids
}

/// Returns the extension and the bytes of a file that has `message` in the given `form`.
fn render_message(form: &str, id: &str, message: &str) -> (&'static str, Vec<u8>) {
    let forward = |part: String| build_message(&format!("forward{id}"), "see below", &part);
    let in_mailbox = |message: String| ("mbox", build_mailbox(&[&message]).into_bytes());
    let delivered = format!("Received: by {id}.example\n{message}").replace('\n', "\r\n");
    match form {
        "file" => ("eml", message.into()),
        "mailbox" => in_mailbox(message.into()),
        "archive" => ("zip", build_zip(&[("1.eml", message.as_bytes())])),
        "deliveredfile" => ("eml", delivered.into()),
        "delivered" => in_mailbox(delivered),
        "edited" => in_mailbox(delivered.replace("Subject: ", "Subject: [List] ")),
        "forwarded" => in_mailbox(forward(format!("Content-Type: message/rfc822\n\n{delivered}"))),
        "forwardedfile" => ("eml", forward(build_part("message/rfc822", "a.eml", message)).into()),
        "zipped" => {
            let archive = build_zip(&[("1.eml", message.as_bytes())]);
            in_mailbox(forward(build_part("application/zip", "a.zip", archive)))
        }
        _ => unreachable!("{form}"),
    }
}

#[test]
fn no_form_of_a_walled_or_deleted_message_is_readable() {
    const ORIGINAL_FORMS: [&str; 3] = ["file", "mailbox", "archive"];
    const COPY_FORMS: [&str; 7] =
        ["file", "deliveredfile", "delivered", "edited", "forwarded", "forwardedfile", "zipped"];
    let cluster = Cluster::start(1);
    let mut copies = Vec::new();
    for (index, (first, second)) in
        ORIGINAL_FORMS.iter().flat_map(|first| COPY_FORMS.map(|second| (first, second))).enumerate()
    {
        for (case, fate) in (0..8).zip(["walled", "erased"].repeat(4)) {
            let id = format!("{first}{second}{index}x{case}");
            let message = build_message(&id, fate, &build_part("text/plain", "a.txt", &id));
            let [first_directory, second_directory] =
                [case & 2, case & 4].map(|bit| if bit == 0 { "whole" } else { "expanded" });
            let (extension, bytes) = render_message(first, &id, &message);
            cluster.write_file(&format!("{first_directory}/{id}.{extension}"), bytes);
            let (extension, bytes) = render_message(second, &id, &message);
            copies.push((format!("{second_directory}/copy{id}.{extension}"), bytes));
        }
    }
    // A directory whose documents are all walled would require the label of each new file.
    ["whole/a.txt", "expanded/a.txt"].iter().for_each(|name| cluster.write_file(name, "open"));
    run_commands(&cluster, &["add whole --public", "add expanded --public --expand-attachments"]);
    run_commands(&cluster, &[super::SET_WALL, "label --query walled --add team:hr"]);
    run_commands(&cluster, &["delete --query erased --expected-count 84"]);
    copies.iter().for_each(|(name, bytes)| cluster.write_file(name, bytes));
    // A file that cannot inherit fails.
    cluster.run_command("add whole --sync");
    cluster.run_command("add expanded --sync --expand-attachments");
    assert_eq!(cluster.search_ids("erased"), [""; 0]);
    assert_eq!(search_unwalled_ids(&cluster, "walled -team:hr"), [""; 0]);
    // Only the equal messages have the label itself, and only the forwards that are stored whole are refused.
    assert_eq!(cluster.search_ids("walled team:hr").len(), 84 + 36);
    assert_eq!(cluster.search_ids("walled -team:hr").len(), 48 - 6);
}

#[test]
fn attachment_is_restricted_by_an_equal_file_in_any_mime_structure() {
    let cluster = Cluster::start(1);
    let encode = |word: &str| format!("walled {word}\nline\n");
    let parts = [
        build_part("text/plain; charset=iso-8859-2", "a.txt", b"walled charset \xa3\xf3d\xbc"),
        build_part("text/plain", "a.txt", encode("footer")) + "-- \nthe list's footer",
        build_part("application/zip", "a.zip", build_zip(&[("a", encode("zipped").as_bytes())])),
        format!("Content-Type: text/plain; name=a.txt\n\n{}", encode("crlf").replace('\n', "\r\n")),
    ];
    let mut messages = Vec::from_iter(
        parts.iter().enumerate().map(|(index, part)| build_message(&format!("m{index}"), "", part)),
    );
    messages.push(format!("From: a@a.example\n{}", build_part("text/plain", "a", encode("only"))));
    cluster.write_file("hr/charset", b"walled charset \xa3\xf3d\xbc");
    for word in ["footer", "zipped", "crlf", "only"] {
        cluster.write_file(&format!("hr/{word}"), encode(word));
    }
    run_commands(&cluster, &["add hr -k team:hr", super::SET_WALL]);
    let mailbox = build_mailbox(&Vec::from_iter(messages.iter().map(String::as_str)));
    ["a.mbox", "b.mbox"].iter().for_each(|name| cluster.write_file(name, &mailbox));
    run_commands(&cluster, &["add a.mbox", "add b.mbox --expand-attachments"]);
    assert_eq!(cluster.search_ids("walled -team:hr").len(), 10);
    assert_eq!(search_unwalled_ids(&cluster, "walled"), [""; 0]);
}

#[test]
fn imported_member_and_uploaded_file_pass_on_their_walled_label() {
    let (source, cluster) = (Cluster::start(1), Cluster::start(1));
    let message = build_message("m", "walled", "");
    source.write_file("a.mbox", build_mailbox(&[&message]));
    source.write_file("upload.txt", "walled upload");
    run_commands(&source, &["add a.mbox upload.txt", "label --query walled --add team:hr"]);
    run_commands(&source, &["export all.jsonl"]);
    let lines = std::fs::read_to_string(source.get_path("all.jsonl")).unwrap();
    let remove_source = |line: &str| {
        let mut document: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
        document.remove("source");
        serde_json::to_string(&document).unwrap() + "\n"
    };
    cluster.write_file("all.jsonl", String::from_iter(lines.lines().map(remove_source)));
    let delivered = format!("Received: by b.example\n{message}");
    let members = [("1.eml", delivered.as_bytes()), ("2.txt", b"walled upload")];
    cluster.write_file("b.zip", build_zip(&members));
    run_commands(&cluster, &["import all.jsonl", super::SET_WALL, "add b.zip"]);
    assert_eq!(cluster.search_ids("walled team:hr").len(), 4);
}
