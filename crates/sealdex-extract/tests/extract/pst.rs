//! Outlook's data files.

use std::ops::ControlFlow;

use sealdex_extract::{ExtractOptions, Extraction, SplitSummary, split_container};

use crate::helpers::{assert_phrases, assert_warns, build_zip, extract_bytes};
use crate::pst_writer::{PstWriter, encode_string};

const FILLER_COUNT: u32 = 20;

struct Member {
    key: String,
    folders: Vec<String>,
    warning: Option<String>,
    extraction: Extraction,
}

/// Returns a file whose first message has `flags`, a long attachment and an attached message.
fn build_pst(flags: u32) -> Vec<u8> {
    let mut writer = PstWriter::new();
    let encode_number = |tag, number: u32| (tag, number.to_le_bytes().to_vec());
    let top_folder = (0x35e0_0102, [&[0; 20][..], &0x8022_u32.to_le_bytes()].concat());
    let store = writer.write_properties(vec![top_folder], Vec::new());
    writer.add_node(0x21, 0, store);
    for (id, parent_id, name) in [
        (0x122, 0x122, ""),
        (0x8022, 0x122, "Top"),
        (0x8042, 0x8022, "Inbox"),
        (0x8062, 0x8042, "Zoë"),
    ] {
        let folder = writer.write_properties(vec![encode_string(0x3001, name)], Vec::new());
        writer.add_node(id, parent_id, folder);
    }
    let mut write_file = |name, text: String| {
        writer.write_properties(
            vec![encode_string(0x3707, name), (0x3701_0102, text.into())],
            Vec::new(),
        )
    };
    let long_file = write_file("a.txt", "filler ".repeat(3000) + "rebate");
    let nested_file = write_file("b.txt", "nested".into());
    let forwarded = writer
        .write_properties(vec![encode_string(0x1000, "forwarded")], vec![(0x8025, nested_file)]);
    let object = (0x3701_000d, [0x8044_u32, 0].map(u32::to_le_bytes).concat());
    let attached = vec![encode_string(0x3001, "Fwd"), object, encode_number(0x3705_0003, 5)];
    let attached = writer.write_properties(attached, vec![(0x8044, forwarded)]);
    let recipients = writer.write_recipients(&[(1, "bob@b.example"), (3, "eve@e.example")]);
    let properties = vec![
        encode_string(0x001a, "IPM.Note"),
        encode_string(0x0037, "\u{1}\u{5}Re: Terms"),
        (0x0039_0040, 135_748_584_000_000_000_u64.to_le_bytes().into()),
        encode_string(0x0c1f, "ann@a.example"),
        encode_number(0x0e07_0003, flags),
        encode_string(0x1000, "cover"),
    ];
    let message = writer
        .write_properties(properties, vec![recipients, (0x8025, long_file), (0x8045, attached)]);
    writer.add_node(0x20_0024, 0x8062, message);
    for index in 0..FILLER_COUNT {
        let properties = vec![
            encode_string(0x001a, "IPM.Appointment"),
            encode_string(0x1000, &format!("item{index}")),
            encode_string(0x8500, "courtroom"),
        ];
        let item = writer.write_properties(properties, Vec::new());
        writer.add_node(0x20_0044 + 32 * index, 0x8042, item);
    }
    writer.finish()
}

fn split_file(bytes: &[u8], expands_attachments: bool) -> (Vec<Member>, SplitSummary) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    std::fs::write(&path, bytes).unwrap();
    let (options, mut members) =
        (ExtractOptions { expands_attachments, ..Default::default() }, Vec::new());
    let summary = split_container(&path, "a", &options, directory.path(), |member| {
        let extraction =
            extract_bytes(&member.file_name, std::fs::read(member.content.path()).unwrap());
        members.push(Member {
            key: member.key,
            folders: member.folders.names,
            warning: member.warning,
            extraction,
        });
        ControlFlow::Continue(())
    });
    (members, summary.unwrap().unwrap())
}

#[test]
fn each_item_is_a_member_with_its_fields_and_folder() {
    let (members, summary) = split_file(&build_pst(0), false);
    assert!(summary.is_complete && members.len() == 1 + FILLER_COUNT as usize, "{summary:?}");
    let Member { key, folders, extraction, .. } = &members[0];
    assert!(key.starts_with("2031-03-04-") && key.ends_with(".msg"), "{key}");
    assert_eq!((&folders[0][..], &members[1].folders[0][..]), ("Inbox/Zoë", "Inbox"));
    assert_phrases(extraction, &["cover", "filler rebate", "forwarded", "nested"], &[]);
    assert_eq!(extraction.fields.from, ["ann@a.example"]);
    assert_eq!(
        [&extraction.mail.subjects[..], &extraction.mail.bcc],
        [["Re: Terms"], ["eve@e.example"]]
    );
    assert_phrases(&members[1].extraction, &["item0", "courtroom"], &[]);
    assert!(
        members
            .iter()
            .all(|member| member.warning.is_none() && member.extraction.warning.is_none())
    );

    assert_eq!(split_file(&build_pst(1), false).0[0].key, *key);
    assert_eq!(
        split_file(&build_zip(&[("a.pst", build_pst(0))]), false).0[0].key,
        format!("a.pst/{key}")
    );
    let expanded = split_file(&build_pst(0), true).0;
    let paths = Vec::from_iter(expanded[..4].iter().map(|member| &member.key[key.len()..]));
    assert_eq!(paths, ["", "!/a.txt", "!/Fwd.msg", "!/Fwd.msg/b.txt"]);
    assert_phrases(&extract_bytes("a.pst", build_pst(0)), &["rebate", "item19"], &[]);
}

#[test]
fn damaged_part_is_reported_and_the_rest_is_read() {
    let damage_text = |text: &[u8]| {
        let mut bytes = build_pst(0);
        let offset = bytes.windows(text.len()).position(|window| window == text).unwrap();
        bytes[offset] ^= 1;
        split_file(&bytes, false)
    };
    let (members, summary) = damage_text(b"rebate");
    assert!(
        summary.is_complete && members[0].warning.as_ref().unwrap().contains("a part of the item")
    );
    assert_warns(&members[0].extraction, "a.txt");
    assert!(["cover", "nested"].iter().all(|word| members[0].extraction.text.contains(word)));
    let (members, summary) = damage_text(&encode_string(0, "cover").1);
    assert_eq!(members.len(), FILLER_COUNT as usize);
    assert!(summary.warning.unwrap().contains("an item in \"Inbox/Zoë\""));
    let (members, summary) = damage_text(&encode_string(0, "Zoë").1);
    assert!(!summary.is_complete && members[0].folders == ["Inbox/(unnamed)"]);
    assert_warns(&extract_bytes("a.pst", &build_pst(0)[..2000]), "damaged PST");
}

#[test]
fn ansi_folder_name_has_the_code_page_of_its_item() {
    let mut writer = PstWriter::new();
    let folder = writer.write_properties(vec![(0x3001_001e, b"Wys\xb3ane".into())], Vec::new());
    writer.add_node(0x8022, 0x122, folder);
    let code_page = (0x3ffd_0003, 1250_u32.to_le_bytes().into());
    let item = writer.write_properties(vec![encode_string(0x1000, "cover"), code_page], Vec::new());
    writer.add_node(0x20_0024, 0x8022, item);
    assert_eq!(split_file(&writer.finish(), false).0[0].folders, ["Wysłane"]);
}
