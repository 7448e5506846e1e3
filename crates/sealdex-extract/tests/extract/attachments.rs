//! Attachments that become members.

use std::ops::ControlFlow;

use base64::prelude::{BASE64_STANDARD, Engine};
use sealdex_extract::{ExtractOptions, Extraction, split_container};

use crate::helpers::{assert_phrases, build_compound_file, extract_bytes};

/// Returns what follows the key of the first member in each key, and each member's extraction.
fn split_family(name: &str, bytes: impl AsRef<[u8]>) -> (Vec<String>, Vec<Extraction>) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    std::fs::write(&path, bytes).unwrap();
    let options = ExtractOptions { expands_attachments: true, ..ExtractOptions::default() };
    let split = || {
        let mut members = Vec::new();
        let result = split_container(&path, name, &options, directory.path(), |member| {
            members.push((
                member.key,
                member.file_name,
                std::fs::read(member.content.path()).unwrap(),
            ));
            ControlFlow::Continue(())
        });
        assert!(result.unwrap().is_none_or(|summary| summary.is_complete));
        members
    };
    let members = split();
    assert!(members == split(), "a second split would store every member again");
    let keys = members.iter().map(|(key, ..)| key[members[0].0.len()..].to_owned()).collect();
    (keys, members.into_iter().map(|(_, name, bytes)| extract_bytes(&name, bytes)).collect())
}

fn build_multipart(boundary: &str, parts: &[&str]) -> String {
    let parts = String::from_iter(parts.iter().map(|part| format!("--{boundary}\r\n{part}\r\n")));
    format!(
        "From: ann@a.example\r\nContent-Type: multipart/mixed; boundary={boundary}\r\n\r\n{parts}--{boundary}--\r\n"
    )
}

fn build_attachment(name: &str, text: &str) -> String {
    let content = BASE64_STANDARD.encode(text);
    format!(
        "Content-Type: text/plain; name=\"{name}\"\r\nContent-Transfer-Encoding: base64\r\n\r\n{content}"
    )
}

#[test]
fn each_word_is_in_one_member_of_the_family() {
    let forwarded =
        build_multipart("inner", &["\r\nforwarded", &build_attachment("a.txt", "nested")]);
    let message = build_multipart(
        "outer",
        &[
            "\r\ncover",
            &build_attachment("a.txt", "first"),
            &build_attachment("a.txt", "second"),
            &build_attachment("../b!/c.txt", "third"),
            &format!("Content-Type: message/rfc822\r\n\r\n{forwarded}"),
        ],
    );
    let (keys, members) = split_family("a.eml", message);
    assert_eq!(
        keys,
        [
            "",
            "!/a.txt",
            "!/a (2).txt",
            "!/.._b!_c.txt",
            "!/attachment.eml",
            "!/attachment.eml/a.txt"
        ]
    );
    let words = ["cover", "first", "second", "third", "forwarded", "nested"];
    for (member, word) in members.iter().zip(words) {
        assert_phrases(
            member,
            &[word],
            &Vec::from_iter(words.into_iter().filter(|&other| other != word)),
        );
        assert_eq!(member.warning, None);
    }
}

#[test]
fn part_stays_if_it_is_displayed_or_needs_its_headers() {
    for part in [
        "Content-Type: image/gif; name=logo.gif\r\nContent-ID: <1>\r\n\r\nGIF89a",
        "Content-Type: application/pkcs7-signature; name=smime.p7s\r\n\r\nsigned",
        "Content-Type: text/plain; charset=iso-8859-7; name=a.txt\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\nx=E1",
        "Content-Type: text/plain; name=a.txt\r\nContent-Transfer-Encoding: base64\r\n\r\nYWJj\r\nnot base64!",
    ] {
        assert_eq!(
            split_family("a.eml", build_multipart("b", &["\r\ncover", part])).0,
            [""],
            "{part}"
        );
    }
}

#[test]
fn outlook_item_is_rebuilt_without_its_attachments() {
    let encode = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let [first, second] =
        [0, 1].map(|index| format!("/__attach_version1.0_#0000000{index}/__substg1.0_"));
    let item = build_compound_file(&[
        ("/__properties_version1.0", vec![0; 32]),
        ("/__substg1.0_1000001F", encode("cover")),
        (&format!("{first}3707001F"), encode("a.txt")),
        (&format!("{first}37010102"), b"rebate".to_vec()),
        (&format!("{second}3001001F"), encode("Re: terms")),
        (&format!("{second}3701000D/__properties_version1.0"), vec![0; 24]),
        (&format!("{second}3701000D/__substg1.0_1000001F"), encode("forwarded")),
    ]);
    let (keys, members) = split_family("a.msg", item);
    assert_eq!(keys, ["", "!/a.txt", "!/Re: terms.msg"]);
    assert_phrases(&members[0], &["cover"], &["rebate", "forwarded"]);
    assert_phrases(&members[1], &["rebate"], &[]);
    assert_phrases(&members[2], &["forwarded"], &[]);
}

#[test]
fn name_in_several_sections_is_decoded_as_a_whole() {
    for sections in
        ["UTF-8''K%C3;\r\n filename*1*=%BCr.txt", "ISO-8859-1''K;\r\n filename*1*=%FCr.txt"]
    {
        let part = format!("Content-Disposition: attachment; filename*0*={sections}\r\n\r\ntext");
        assert_phrases(&extract_bytes("a.eml", build_multipart("b", &[&part])), &["Kür.txt"], &[]);
    }
}

#[test]
fn message_stays_whole_if_its_attachments_would_multiply_its_recipients() {
    let attachments = vec![build_attachment("a.txt", "text"); 200];
    let message = build_multipart("b", &Vec::from_iter(attachments.iter().map(String::as_str)));
    for (recipient_count, member_count) in [(2, 201), (2000, 1)] {
        let recipients = "Cc: somebody@a.example\r\n".repeat(recipient_count);
        assert_eq!(split_family("a.eml", recipients + &message).0.len(), member_count);
    }
}
